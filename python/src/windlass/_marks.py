"""Keeps a writer registered, and tells the cluster its mark."""

import math
import threading
import time
from typing import Any

from ._progress import SECOND, Progress
from ._transport import ATTEMPT_SECONDS, OVERLOADED, AttemptFailed, Call, Transport, json_bytes, log, segment
from .errors import NoAnswer, WindlassError

# In seconds. A new coordinator has to hear a mark again, so it is repeated soon until its windows have closed.
SIGN_OF_LIFE = 1.0
REPEAT = 0.2
SHORTEST_SLEEP = 0.005
MARK_TIMEOUT = 1.0


class Marks:
    """Registers a writer, and then sends the mark of its `progress` from a thread, until it is stopped."""

    def __init__(self, transport: Transport, name: str, timeout: float) -> None:
        self._transport = transport
        self._name = name
        self._path = "/v1/writers/" + segment(name)
        self._timeout = timeout
        self._lock = threading.Lock()
        self._stopped = threading.Event()
        self._receipt: dict[str, Any] | None = None
        self._told = 0
        self._has_warned = False

        status = transport.status()
        self.began_on_manual_clock: bool = status["clock"] == "manual"
        self.is_replaying: bool = status["replaying"]
        self._window: int = status["window_ms"]
        self._grace: int = status["grace_ms"]
        self._offset: int = (status["cluster_time"] or status["time"]) - _monotonic_millis()
        self.progress = Progress(self.now, self._grace, self._window, self.is_replaying)
        self._register()
        self._keeper = threading.Thread(target=self._keep, name="windlass-writer", daemon=True)
        self._keeper.start()

    def now(self) -> int:
        """Returns the cluster's time, whatever this machine's clock says."""
        return _monotonic_millis() + self._offset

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
        answered_at = time.monotonic()
        while self._await_news():
            try:
                self.tell(ATTEMPT_SECONDS)
                answered_at, self._has_warned = time.monotonic(), False
            except WindlassError as error:
                if not isinstance(error, NoAnswer) or time.monotonic() - answered_at > self._timeout:
                    self._warn(f"cannot send its mark, so windows may not wait for its links: {error}")
                self._stopped.wait(REPEAT if isinstance(error, NoAnswer) else SIGN_OF_LIFE)

    def _await_news(self) -> bool:
        """Waits until the mark has moved or is due to be repeated. Returns false once the writer is stopped."""
        receipt = self._receipt
        has_closed = receipt is not None and (receipt["first_open_window"] + 1) * self._window > self._told
        repeat_at = time.monotonic() + (SIGN_OF_LIFE if has_closed or self.is_replaying else REPEAT)
        while (left := repeat_at - time.monotonic()) > 0 and self.progress.mark() <= self._told:
            due_in = (self._told + self._window + self._grace - self.now()) / SECOND
            if self._stopped.wait(left if self.progress.is_behind() else min(left, max(due_in, SHORTEST_SLEEP))):
                break
        return not self._stopped.is_set()

    def tell(self, patience: float | None = None) -> None:
        with self._lock:
            self._send_mark(patience)
            # A restore has begun, or the cluster's clock was set back. A mark cannot move back, so begin anew.
            if self._told > (self.progress.mark() if self.progress.is_behind() else self.now() + SECOND):
                self._end()
                self._receipt, self._told = None, 0
                self._send_mark(patience)

    def _send_mark(self, patience: float | None) -> None:
        is_first = self._receipt is None
        # The first reply tells whether the cluster is replaying. Until then, no mark but 0 is sure to be true.
        self._told = 0 if is_first else max(self._told, self.progress.mark())
        fields = {
            "mark": self._told,
            "timeout": f"{math.ceil(self._timeout * SECOND)}ms",
            "caught_up": self.is_replaying and not self.progress.is_behind(),
        }
        # Numbered attempts cost a visit to the voters. The first needs them, in case the name was just ended.
        timeout = ATTEMPT_SECONDS if is_first else MARK_TIMEOUT
        call = Call("POST", self._path, body=json_bytes(fields), timeout=timeout, numbers_attempts=is_first)
        sent_at = _monotonic_millis()
        receipt = self._transport.json(call, patience)
        # The cluster read its clock between the call and the reply. An estimate that fits there stays.
        self._offset = min(
            max(self._offset, receipt["cluster_time"] - _monotonic_millis()), receipt["cluster_time"] - sent_at
        )
        self._note(receipt)

    def _note(self, receipt: dict[str, Any]) -> None:
        earlier, self._receipt = self._receipt, receipt
        if receipt["replaying"] != self.is_replaying:
            self.is_replaying = receipt["replaying"]
            self.progress.note_behind(self.is_replaying)
        elif earlier and self.is_replaying and receipt["registered"]:
            # No writer lapses during a replay, so an admin has ended this one in order not to wait for its old links.
            self.progress.note_behind(False)
        if earlier and receipt["promised_from_window"] != earlier["promised_from_window"]:
            window = receipt["promised_from_window"]
            log.warning("The writer %s had lapsed, so its links before window %s may be late", self._name, window)

    def _end(self) -> None:
        self._transport.json(Call("DELETE", self._path, numbers_attempts=True), 2 * ATTEMPT_SECONDS)

    def _warn(self, warning: str) -> None:
        if not self._has_warned:
            log.warning("The writer %s %s", self._name, warning)
        self._has_warned = True


def _monotonic_millis() -> int:
    return time.monotonic_ns() // 1_000_000
