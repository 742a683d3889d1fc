"""Keeps a writer registered, and tells the cluster its mark."""

import math
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from typing import Any

from ._progress import QUEUE_PATIENCE, SECOND, Progress, Span, Timing
from ._replay import Replay
from ._transport import ATTEMPT_SECONDS, OVERLOADED, AttemptFailed, Call, Transport, json_bytes, log, segment
from .errors import NoAnswer, WindlassError

# In seconds. A new coordinator has to hear a mark again, so it is repeated soon until its windows have closed.
SIGN_OF_LIFE = 1.0
REPEAT = 0.2
SHORTEST_SLEEP = 0.005
MARK_TIMEOUT = 1.0


class Marks:
    """Registers a writer, and then sends its mark from a thread, until it is stopped.

    The mark comes from `progress`, or in a restored cluster from `replay` until the program has caught up.
    """

    def __init__(self, transport: Transport, name: str, timeout: float) -> None:
        self._transport = transport
        self._name = name
        self._path = "/v1/writers/" + segment(name)
        self._timeout = timeout
        self._lock = threading.Lock()
        self._stopped = threading.Event()
        self._receipt: dict[str, Any] | None = None
        self.told = 0
        self._has_warned = False

        status = transport.status()
        self.began_on_manual_clock: bool = status["clock"] == "manual"
        offset = (status["cluster_time"] or status["time"]) - _monotonic_millis()
        self.progress = Progress(_monotonic_millis, Timing(offset, status["window_ms"], status["grace_ms"]))
        advice = "This restored cluster's windows wait for the writer %s until the program calls caught_up()"
        self.replay = Replay(_monotonic_millis, status["replaying"], lambda: log.warning(advice, name))
        self._register()
        self.progress.expect_look(_monotonic_millis())
        self._keeper = threading.Thread(target=self._keep, name="windlass-writer", daemon=True)
        self._keeper.start()

    def now(self) -> int:
        """Returns the cluster's time, whatever this machine's clock says."""
        return _monotonic_millis() + self.progress.timing.offset

    def mark(self) -> int:
        return self.replay.sent_until if self.replay.is_behind else max(self.replay.sent_until, self.progress.mark())

    @contextmanager
    def sending(self) -> Iterator[Callable[[Span], None]]:
        """Surrounds a whole call that sends links. Give their times to what it yields, once they are read."""
        sending = self.progress.begin()
        is_unanswered = False

        def note_links(span: Span) -> None:
            self.progress.note_links(sending, span)
            until_the_end.enter_context(self.replay.sending(span, self.progress.timing))

        try:
            with ExitStack() as until_the_end:
                yield note_links
        except NoAnswer:
            is_unanswered = True
            raise
        finally:
            self.progress.end(sending, is_unanswered)

    def stop(self, ends_writer: bool) -> None:
        self._stopped.set()
        # A mark that is under way must finish first, or it could register the writer again.
        self._keeper.join()
        try:
            if ends_writer:
                self._end()
        except WindlassError as error:
            log.warning("The writer %s was not ended, so windows wait until it lapses: %s", self._name, error)

    def _register(self) -> None:
        gives_up_at = time.monotonic() + self._transport.patience
        while True:
            try:
                return self.tell(min(ATTEMPT_SECONDS, self._transport.patience))
            except NoAnswer as error:
                if isinstance(error.__cause__, AttemptFailed) and error.__cause__.status == OVERLOADED:
                    return self._warn(f"is not registered yet, so windows may not wait for its links: {error}")
                if time.monotonic() > gives_up_at:
                    raise

    def _keep(self) -> None:
        while self._await_news():
            # Whatever delays a mark also delays the program, perhaps in calls that the client does not see.
            with self.progress.waiting():
                self.progress.expect_look(math.inf)
                self._tell_until_answered()
                self.progress.expect_look(_monotonic_millis())

    def _tell_until_answered(self) -> None:
        began = time.monotonic()
        while not self._stopped.is_set():
            try:
                self.tell(ATTEMPT_SECONDS)
                self._has_warned = False
                return
            except WindlassError as error:
                is_refused = not isinstance(error, NoAnswer)
                if is_refused or time.monotonic() - began > self._timeout:
                    self._warn(f"cannot send its mark, so windows may not wait for its links: {error}")
                self._stopped.wait(SIGN_OF_LIFE if is_refused else REPEAT)
                if is_refused or time.monotonic() - began > QUEUE_PATIENCE / SECOND:
                    return

    def _await_news(self) -> bool:
        """Waits until the mark has moved or is due to be repeated. Returns false once the writer is stopped."""
        receipt, timing = self._receipt, self.progress.timing
        has_closed = receipt is not None and (receipt["first_open_window"] + 1) * timing.window > self.told
        repeat_at = time.monotonic() + (SIGN_OF_LIFE if has_closed or self.replay.is_replaying else REPEAT)
        while (left := repeat_at - time.monotonic()) > 0 and self.mark() <= self.told:
            due_in = (self.told + timing.window + timing.slack - self.now()) / SECOND
            sleep = left if self.replay.is_behind else min(left, max(due_in, SHORTEST_SLEEP))
            self.progress.expect_look(_monotonic_millis() + sleep * SECOND)
            if self._stopped.wait(sleep):
                break
        return not self._stopped.is_set()

    def tell(self, patience: float | None = None) -> None:
        with self._lock:
            self._send_mark(patience)
            # A restore has begun, or the cluster's clock was set back. A mark cannot move back, so begin anew.
            if self.told > (self.replay.sent_until if self.replay.is_behind else self.now() + SECOND):
                self._end()
                self._receipt, self.told = None, 0
                self._send_mark(patience)

    def _send_mark(self, patience: float | None) -> None:
        is_first = self._receipt is None
        # The first reply tells whether the cluster is replaying. Until then, no mark but 0 is sure to be true.
        self.told = 0 if is_first else max(self.told, self.mark())
        fields = {
            "mark": self.told,
            "timeout": f"{math.ceil(self._timeout * SECOND)}ms",
            "caught_up": self.replay.is_replaying and not self.replay.is_behind,
        }
        # Numbered attempts cost a visit to the voters. The first needs them, in case the name was just ended.
        timeout = ATTEMPT_SECONDS if is_first else MARK_TIMEOUT
        call = Call(
            "POST", self._path, body=json_bytes(fields), timeout=timeout, numbers_attempts=is_first, role="mark"
        )
        sent_at = _monotonic_millis()
        receipt = self._transport.json(call, patience)
        # The cluster read its clock between the call and the reply. An estimate that fits there stays.
        least, most = receipt["cluster_time"] - _monotonic_millis(), receipt["cluster_time"] - sent_at
        offset = min(max(self.progress.timing.offset, least), most)
        self.progress.timing = Timing(offset, receipt["window_ms"], receipt["grace_ms"])
        self._note(receipt)

    def _note(self, receipt: dict[str, Any]) -> None:
        earlier, self._receipt = self._receipt, receipt
        was_replaying = self.replay.is_replaying
        self.replay.learn(receipt["replaying"])
        if earlier and was_replaying and receipt["registered"]:
            # No writer lapses during a replay, so an admin has ended this one in order not to wait for its old links.
            self.replay.note_ended()
        if earlier and receipt["promised_from_window"] != earlier["promised_from_window"]:
            window = receipt["promised_from_window"]
            log.warning("The writer %s had lapsed, so its links before window %s may be late", self._name, window)

    def _end(self) -> None:
        self._transport.json(Call("DELETE", self._path, numbers_attempts=True, role="mark"), 2 * ATTEMPT_SECONDS)

    def _warn(self, warning: str) -> None:
        if not self._has_warned:
            log.warning("The writer %s %s", self._name, warning)
        self._has_warned = True


def _monotonic_millis() -> int:
    return time.monotonic_ns() // 1_000_000
