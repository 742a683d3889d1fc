"""Works out a writer's mark, the time before which each of its links has a verdict, from the program's calls.

A link is on time if the program hands it over within the *slack*, which is the cluster's grace. But while the program
waits for a call, links may queue up where the client cannot see them. So each call has a clock, which shows the time
that the program would have reached had it never waited. The mark is the earliest of those clocks, less the slack.

- While a send reads its links, its clock stands where the earliest other one did.
- Then it stands at the moment of the call. After a delay the links may be part of a queue, and it stands at their median.
- After the verdict it stands until the thread sends again, for a second at most. Then it runs, and once the slack has
  passed it is forgotten.
- A call without links cannot show how far a queue has come. So the delays of only a few in a row add up.

For example, with 5 s of grace a batch is handed over at 0:58 and answered at 1:20. The mark stays at 0:53. The next
batch has links of 0:59 and takes it to 0:54, and so on.

The Java client's `Progress` has the same rules, and both are tested with the file `writer-timelines.txt`.
"""

import math
import threading
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass

# All times are in milliseconds. Links and marks have the cluster's time, and everything else this machine's own.
SECOND = 1_000
LEAST_SLACK = 50
LONGEST_STANDSTILL = SECOND
QUEUE_PATIENCE = 600_000
"""How long a queue is followed that gains nothing. Its program is too slow by itself."""
DELAYS_ADDED_UP = 3


@dataclass(frozen=True)
class Timing:
    """What the cluster has told of its windows. Its time is this machine's monotonic time plus `offset`."""

    offset: int
    window: int
    grace: int

    @property
    def slack(self) -> int:
        return max(self.grace, LEAST_SLACK)

    @property
    def ordinary_wait(self) -> int:
        """No links are taken to have queued up behind a wait this short."""
        return min(self.slack, LONGEST_STANDSTILL)

    def first_owed(self, clock: int) -> int:
        """Returns the start of the first window that a program at this clock may have links for."""
        time = clock + self.offset - self.slack
        return time - time % self.window


@dataclass(frozen=True)
class Span:
    """The times of the links that a call sends."""

    oldest: int
    median: int
    newest: int


@dataclass(eq=False)
class Sending:
    """A call that sends links."""

    handed_at: int
    others_at: int
    """The earliest of all clocks at that moment."""
    clock: int
    follows_unanswered: bool = False
    is_unanswered: bool = False
    is_gathering: bool = True
    span: Span | None = None
    sender: threading.Thread | None = None
    runs_from: int | None = None


class _Setbacks:
    """Recent delays. Each is a clock that runs behind the present by a fixed time, until it is forgotten."""

    def __init__(self) -> None:
        self._largest_first: deque[tuple[int, int]] = deque()

    def add(self, setback: int, forgotten_at: int) -> None:
        while self._largest_first and self._largest_first[-1][0] <= setback:
            self._largest_first.pop()
        self._largest_first.append((setback, forgotten_at))

    def earliest_clock(self, now: int) -> int:
        while self._largest_first and self._largest_first[0][1] < now:
            self._largest_first.popleft()
        return now - self._largest_first[0][0] if self._largest_first else now


class Progress:
    """Safe for many threads. `millis` is a monotonic clock."""

    def __init__(self, millis: Callable[[], int], timing: Timing) -> None:
        self.timing = timing
        self._millis = millis
        self._lock = threading.Lock()
        self._standing: list[Sending] = []
        self._running = _Setbacks()
        self._other_clocks: dict[object, int] = {}
        # The delays of calls without links: if none before them counts, if one does, and so on.
        self._other_delays = [_Setbacks() for _ in range(DELAYS_ADDED_UP)]
        self._followed_from = -math.inf
        self._queue_behind = math.inf
        self._looked_at = 0
        self._next_look_at = math.inf

    def mark(self) -> int:
        with self._lock:
            now, timing = self._now(), self.timing
            mark = timing.first_owed(self._earliest_clock(now))
            for sending in self._standing:
                # Older links were late when they came. If they counted, a trickle of them would keep a window open.
                first_owed = timing.first_owed(sending.others_at)
                if sending.is_gathering:
                    mark = min(mark, first_owed)
                elif sending.span and sending.span.newest >= first_owed:
                    mark = min(mark, max(sending.span.oldest, first_owed))
            return mark - mark % timing.window

    def expect_look(self, at: float) -> None:
        """Notes when the thread of the marks runs next. If it is overdue, the whole program has stood still."""
        with self._lock:
            self._looked_at, self._next_look_at = self._now(), at

    def begin(self) -> Sending:
        """Notes that this thread has handed links over, before they are read."""
        with self._lock:
            now, thread = self._now(), threading.current_thread()
            for other in self._standing:
                # Each thread may have a queue of its own. One that has ended was working for another.
                sender = other.sender
                if other.runs_from is not None and (sender is None or sender is thread or not sender.is_alive()):
                    other.runs_from = min(other.runs_from, now)
            follows_unanswered = any(other.is_unanswered for other in self._standing)
            sending = Sending(now, self._earliest_clock(now), now, follows_unanswered, sender=thread)
            self._standing.append(sending)
            return sending

    def note_links(self, sending: Sending, span: Span) -> None:
        with self._lock:
            sending.span, sending.is_gathering = span, False
            if self._may_be_queued(sending) and span.median >= self.timing.first_owed(sending.others_at):
                sending.clock = min(max(span.median - self.timing.offset, sending.others_at), sending.handed_at)

    def end(self, sending: Sending, is_unanswered: bool = False) -> None:
        """A call that was given up may be repeated, so its wait goes on."""
        with self._lock:
            self._end(sending, self._now(), is_unanswered)

    @contextmanager
    def waiting(self) -> Iterator[None]:
        """Surrounds a call without links."""
        call = object()
        with self._lock:
            began = self._now()
            clocks = [self._earliest_of_sendings(began)]
            for delays in self._other_delays[:-1]:
                clocks.append(min(clocks[-1], delays.earliest_clock(began)))
            self._other_clocks[call] = clocks[-1]
        try:
            yield
        finally:
            with self._lock:
                now = self._now()
                del self._other_clocks[call]
                if self._note_any_delay(began, now):
                    runs_from = now + min(now - began, LONGEST_STANDSTILL)
                    for delays, clock in zip(self._other_delays, clocks):
                        delays.add(runs_from - clock, runs_from + self.timing.slack)

    def _now(self) -> int:
        """Whichever thread wakes first after a pause of the process notes that as a delay."""
        now = self._millis()
        if now - self._next_look_at > LEAST_SLACK // 2:
            self._next_look_at = math.inf
            self._standing.append(Sending(self._looked_at, self._looked_at, self._looked_at, is_gathering=False))
            self._end(self._standing[-1], now, is_unanswered=False)
        return now

    def _end(self, sending: Sending, now: int, is_unanswered: bool) -> None:
        sending.is_gathering, sending.is_unanswered = False, is_unanswered
        self._note_any_delay(-math.inf if is_unanswered else sending.handed_at, now)
        sending.runs_from = now + (
            LONGEST_STANDSTILL if is_unanswered else min(now - sending.clock, LONGEST_STANDSTILL)
        )

    def _may_be_queued(self, sending: Sending) -> bool:
        now = self._now()
        for other in self._standing:
            if other.runs_from is None:
                self._note_any_delay(other.handed_at, now)
        behind = sending.handed_at - sending.others_at
        is_followed = self._followed_from > now - QUEUE_PATIENCE
        if is_followed and behind < self._queue_behind - LONGEST_STANDSTILL:
            self._followed_from, self._queue_behind = now, behind
        return is_followed and (sending.follows_unanswered or behind > self.timing.ordinary_wait)

    def _note_any_delay(self, waiting_since: float, now: int) -> bool:
        is_delay = now - waiting_since > self.timing.ordinary_wait
        if is_delay:
            self._followed_from, self._queue_behind = now, math.inf
        return is_delay

    def _earliest_clock(self, now: int) -> int:
        others = self._other_delays[-1].earliest_clock(now), *self._other_clocks.values()
        return min(self._earliest_of_sendings(now), *others)

    def _earliest_of_sendings(self, now: int) -> int:
        started = [(each.runs_from, each.clock) for each in self._standing if each.runs_from is not None]
        for runs_from, clock in sorted(started):
            if runs_from <= now:
                self._running.add(runs_from - clock, runs_from + self.timing.slack)
        self._standing = [each for each in self._standing if each.runs_from is None or each.runs_from > now]
        return min([self._running.earliest_clock(now), *(each.clock for each in self._standing)])
