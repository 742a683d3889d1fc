"""Works out a writer's mark, the time before which each of its links has a verdict, from what the program sends.

On a live cluster the mark is the present less the grace. But a thread that waits for a call may have links queueing up
behind it. So each thread that sends has a clock, and the earliest of those stands in for the present:

- A thread's clock stands while it waits, and afterwards for as long as it has to come back with more.
- After a delay, the clock follows the times of the thread's links until they have caught up with the present.

For example, with 5 s of grace a batch is handed over at 0:58 and answered at 1:20. The mark stays at 0:53. The next
batch has links of 0:59 and takes it to 0:54, and so on.

A restored cluster is sent old links in any order. So there the mark stays where the program has put it, until the
program has caught up.
"""

import math
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass

# All times are in milliseconds.
LEAST_GRACE = 50
SECOND = 1_000
QUEUE_PATIENCE = 600_000
"""How long a queue is followed that gains nothing. Its program is too slow by itself."""
SETTLING = 5_000
"""A replaying program has caught up once it has sent only links of the present for this long."""


@dataclass(frozen=True)
class Span:
    """The times of the links that a call sends."""

    oldest: int
    median: int
    newest: int


@dataclass
class _Clock:
    time: int
    oldest_link: float = math.inf
    stands_until: float = math.inf


class Progress:
    """Safe for many threads. `now` gives the cluster's time."""

    def __init__(self, now: Callable[[], int], grace: int, window: int, is_replaying: bool) -> None:
        self._now = now
        self._grace = max(grace, LEAST_GRACE)
        self._window = window
        self._lock = threading.RLock()
        self._clocks: dict[int, _Clock] = {}
        self._follows_queues_until = 0
        self._queue_behind = math.inf
        self._is_behind = is_replaying
        self._sent_until = 0
        self._old_calls = 0
        self._fresh_since = math.inf

    def mark(self) -> int:
        with self._lock:
            if self.is_behind():
                return self._sent_until
            mark = self._earliest_clock(self._now()) - self._grace
            mark = int(min([mark, *(clock.oldest_link for clock in self._clocks.values())]))
            return max(self._sent_until, mark - mark % self._window)

    def is_behind(self) -> bool:
        """Tells whether the program is still sending a restored cluster its old links."""
        with self._lock:
            if self._old_calls == 0 and self._now() - SETTLING >= self._fresh_since:
                self._is_behind = False
            return self._is_behind

    def note_sent_until(self, time: int) -> None:
        with self._lock:
            self._sent_until = max(self._sent_until, time)

    def note_behind(self, is_behind: bool) -> None:
        with self._lock:
            self._is_behind = is_behind
            self._fresh_since = math.inf

    @contextmanager
    def waiting(self, span: Span | None = None) -> Iterator[None]:
        """Surrounds a call for which the thread waits. One that sends no links has no span."""
        with self._lock:
            began = self._now()
            clock = self._clocks[threading.get_ident()] = self._next_clock(began, span)
            is_old = span is not None and span.median < began - max(self._grace, SECOND)
            self._old_calls += is_old
            if span and not is_old:
                self._fresh_since = min(self._fresh_since, began)
        try:
            yield
        finally:
            with self._lock:
                now = self._now()
                clock.stands_until = now + min(now - clock.time, max(self._grace, SECOND))
                self._old_calls -= is_old
                self._fresh_since = math.inf if is_old else self._fresh_since
                behind = now - clock.time
                is_delay = now - began > min(self._grace, SECOND)
                if is_delay or (now < self._follows_queues_until and behind < self._queue_behind - SECOND):
                    self._follows_queues_until, self._queue_behind = now + QUEUE_PATIENCE, behind

    def _next_clock(self, now: int, span: Span | None) -> _Clock:
        earliest = self._earliest_clock(now)
        may_be_queued = now < self._follows_queues_until and now - earliest > min(self._grace, SECOND)
        if span is None:
            return _Clock(earliest if may_be_queued else now)
        # Older links were late when they came. If they counted, a trickle of them would keep a window open for good.
        first_owed = earliest - self._grace - (earliest - self._grace) % self._window
        is_queued = may_be_queued and span.median >= first_owed
        time = min(max(span.median, earliest), now) if is_queued else now
        return _Clock(time, max(span.oldest, first_owed) if span.newest >= first_owed else math.inf)

    def _earliest_clock(self, now: int) -> int:
        self._clocks = {thread: clock for thread, clock in self._clocks.items() if clock.stands_until >= now}
        return min([now, *(clock.time for clock in self._clocks.values())])
