"""Sends links as a named writer, for which windows wait."""

from __future__ import annotations

import os
import threading
import uuid
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import AbstractContextManager, nullcontext
from typing import TYPE_CHECKING, Any

from ._batches import Batch, LinkTuple, batches_of, rows_of, span_of
from ._marks import Marks
from ._transport import Call, Transport, json_bytes, log, new_key, read_json
from ._values import Time, millis
from .errors import WindlassError
from .results import Rejection, Verdict

if TYPE_CHECKING:
    import pandas as pd

    from ._columns import TimeUnit

BATCHES_AT_ONCE = 4


class Writer:
    """Comes from `Client.writer`. Close it, or use it in a `with` statement. Any threads of one process may share it."""

    def __init__(self, transport: Transport, name: str | None, timeout: float) -> None:
        self.name = f"python-{uuid.uuid4()}" if name is None else name
        self.closed = False
        self._transport = transport
        self._process = os.getpid()
        self._thread = threading.local()
        self._lacks_verdict = False
        self._marks = Marks(transport, self.name, timeout)

    def send(self, links: Iterable[LinkTuple], *, key: str | None = None, restamp: bool = False) -> Verdict:
        """Sends any number of links, and returns once each has its verdict.

        The same links under the same `key` count only once, for an hour. With `restamp`, a late link is accepted
        with the time of the first open window.
        """
        self._require_open()
        rows = rows_of(links)
        if not rows:
            return Verdict()
        with self._marks.progress.waiting(span_of(row[2] for row in rows)):
            return self._send(batches_of(rows), key, restamp, advance=None)

    def send_frame(
        self,
        frame: pd.DataFrame,
        links: Iterable[tuple[str, str] | tuple[str, str, str]] | None = None,
        *,
        time: str = "time",
        prefixes: Mapping[str, str] | None = None,
        time_unit: TimeUnit | None = None,
        in_order: bool = False,
        key: str | None = None,
        restamp: bool = False,
    ) -> Verdict:
        """Sends the links that a data frame's rows hold, and returns once each has its verdict.

        Each of `links` names two columns of ids, and may add a kind. By default they are `src` and `dst`, with the
        kind from the column `kind` if there is one. `prefixes` go before the ids of their columns.

        `in_order` is for history. It says that nobody will send anything older than this frame's newest link, so
        the rows are sent in the order of time and the windows before that link close. During a replay, it says so
        only for this writer.
        """
        from ._frame_links import FrameLinks

        self._require_open()
        table = FrameLinks(frame, links, time, prefixes or {}, time_unit, in_order)
        if not len(table):
            return Verdict(skipped=table.skipped)
        move = self._mover() if in_order else None
        present = self._marks.now()

        def advance(batch: Batch) -> None:
            # A stray link of the future is rejected, and must not close the windows before it.
            if move and (reached := table.newest_until(min(batch.span.newest, present))):
                move(reached)

        with self._marks.progress.waiting(table.span()):
            verdict = self._send(table.batches(), key, restamp, advance if move else None)
        verdict.skipped = table.skipped
        return verdict

    def replayed_until(self, time: Time) -> None:
        """Tells a restored cluster that this writer has sent all its links before a time. Other clusters ignore it."""
        self._require_open()
        if self._marks.is_replaying:
            self._marks.progress.note_sent_until(min(millis(time), self._marks.now()))
            self._marks.tell()

    def caught_up(self) -> None:
        """Tells a restored cluster that this writer has no more old links. Other clusters ignore it."""
        self._require_open()
        if self._marks.is_replaying:
            self._marks.progress.note_behind(False)
            self._marks.tell()

    def close(self) -> None:
        """Ends the writer, so that no window waits for it."""
        self._close(has_failed=False)

    def __enter__(self) -> Writer:
        return self

    def __exit__(self, error: object, *_: object) -> None:
        self._close(has_failed=error is not None)

    def _close(self, has_failed: bool) -> None:
        if self.closed or self._process != os.getpid():
            return
        self.closed = True
        owes_old_links = self._marks.progress.is_behind() and (has_failed or self._lacks_verdict)
        if owes_old_links:
            log.warning("The writer %s has not finished its replay, so windows go on waiting for it", self.name)
        self._marks.stop(ends_writer=not owes_old_links)

    def _waiting(self) -> AbstractContextManager[None]:
        """Surrounds a call without links. If its thread is one that sends, links may queue up behind it."""
        return self._marks.progress.waiting() if hasattr(self._thread, "sends") else nullcontext()

    def _require_open(self) -> None:
        if self.closed:
            raise WindlassError("The writer is closed")
        if self._process != os.getpid():
            raise WindlassError("A writer belongs to the process that made it. Make one after the fork")

    def _mover(self) -> Callable[[int], object] | None:
        """Returns what closes the windows before a time, or None where the wall clock does that."""
        if self._marks.is_replaying:
            return self.replayed_until
        if self._transport.status()["clock"] == "manual":
            return lambda time: self._transport.json(Call("POST", "/v1/watermark", body=json_bytes({"time": time})))
        return None

    def _send(
        self, batches: Iterable[Batch], key: str | None, restamp: bool, advance: Callable[[Batch], None] | None
    ) -> Verdict:
        self._thread.sends = True
        stem = new_key() if key is None else key
        if not (stem.isascii() and stem.isprintable() and stem == stem.strip() and 0 < len(stem) <= 100):
            raise ValueError("A key has 1 to 100 printable ASCII characters, with no space at either end")
        under_way: deque[Batch] = deque()

        def calls() -> Iterator[Call]:
            for number, batch in enumerate(batches):
                under_way.append(batch)
                yield self._call_for(batch, f"{stem}/{number}", restamp, holds_window=advance is not None)

        verdict = Verdict()
        try:
            for reply in self._transport.each(calls(), read_json, BATCHES_AT_ONCE):
                batch = under_way.popleft()
                _add(verdict, reply, batch)
                if advance:
                    advance(batch)
        except BaseException:
            self._lacks_verdict = True
            raise
        self._lacks_verdict = False
        if verdict.rejected:
            verdict.rejected.sort(key=lambda rejection: rejection.index)
            log.warning("Some links were rejected: %s. The first: %s", verdict, verdict.rejected[0])
        return verdict

    def _call_for(self, batch: Batch, key: str, restamp: bool, holds_window: bool) -> Call:
        headers = {"Content-Type": batch.content_type, "Idempotency-Key": key, "Windlass-Writer": self.name}
        if holds_window:
            headers["Windlass-Holding"] = str(min(max(0, batch.span.oldest), self._marks.now()))
        query: dict[str, object] = {"late": "restamp" if restamp else None}
        if self._marks.began_on_manual_clock and not self._marks.is_replaying:
            # Otherwise that clock takes only the next few windows, and history would be rejected as `future`.
            query["until"] = self._marks.now()
        return Call("POST", "/v1/links", query, batch.body, headers)


def _add(verdict: Verdict, reply: dict[str, Any], batch: Batch) -> None:
    verdict.accepted += reply["accepted"]
    for link in reply["rejected"]:
        verdict.rejected.append(Rejection(int(batch.positions[link["index"]]), link["reason"], link.get("detail")))
    for link in reply.get("restamped", ()):
        verdict.restamped[int(batch.positions[link["index"]])] = link["time"]
