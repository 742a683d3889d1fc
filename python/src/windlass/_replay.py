"""Keeps a writer's mark back while its program sends a restored cluster what the backup lacks.

Those links may come in any order and at any pace, so neither their times nor a silence tell whether more will follow.
The mark stays where the program has put it, until the program or an admin says that it has caught up.
"""

import math
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from ._progress import SECOND, Span, Timing

STILL_SENDING = 5_000
"""For so many milliseconds after a call with old links, the program is taken to be in the middle of them."""


class Replay:
    """Safe for many threads. `millis` is a monotonic clock.

    `on_waiting_in_the_present` is called once, when a program that is behind first sends links of the present.
    """

    def __init__(
        self, millis: Callable[[], int], is_replaying: bool, on_waiting_in_the_present: Callable[[], None]
    ) -> None:
        self.is_replaying = is_replaying
        self.is_behind = is_replaying
        self.sent_until = 0
        self._millis = millis
        self._on_waiting_in_the_present = on_waiting_in_the_present
        self._has_sent_current_links = False
        self._lock = threading.Lock()
        self._calls = self._old_calls = 0
        self._old_call_ended_at = -math.inf
        self._lacks_last_verdict = False

    def learn(self, is_replaying: bool) -> None:
        """Notes what the cluster's reply to a mark says."""
        with self._lock:
            if is_replaying != self.is_replaying:
                self.is_replaying = self.is_behind = is_replaying

    def note_sent_until(self, time: int) -> None:
        with self._lock:
            self.sent_until = max(self.sent_until, time)

    def note_caught_up(self) -> None:
        self.is_behind = False

    def note_ended(self) -> None:
        """An admin has ended the writer. That was a mistake if the program is still sending old links."""
        with self._lock:
            if self._old_calls == 0 and self._old_call_ended_at <= self._millis() - STILL_SENDING:
                self.is_behind = False

    def is_interrupted(self) -> bool:
        """Tells whether the program would leave links unsent if it stopped now."""
        return self.is_behind and (self._calls > 0 or self._lacks_last_verdict)

    @contextmanager
    def sending(self, span: Span, timing: Timing) -> Iterator[None]:
        """Surrounds a call with links."""
        is_old = span.median < self._millis() + timing.offset - max(timing.slack, SECOND)
        if self.is_behind and not is_old and not self._has_sent_current_links:
            self._has_sent_current_links = True
            self._on_waiting_in_the_present()
        has_verdict = False
        with self._lock:
            self._calls += 1
            self._old_calls += is_old
        try:
            yield
            has_verdict = True
        finally:
            with self._lock:
                self._lacks_last_verdict = not has_verdict
                self._calls -= 1
                self._old_calls -= is_old
                self._old_call_ended_at = self._millis() if is_old else self._old_call_ended_at
