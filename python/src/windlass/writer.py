"""Sends links as a named writer, for which windows wait."""

from __future__ import annotations

import os
import threading
import uuid
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import ExitStack
from dataclasses import dataclass
from itertools import chain, islice
from typing import TYPE_CHECKING, Any

from ._batches import Batch, LinkTuple, batches_of, rows_of, span_of
from ._marks import Marks
from ._transport import HOLDING_HEADER, Call, Transport, json_bytes, log, new_key, read_json
from ._units import TimeUnit
from ._values import Time, millis
from .errors import WindlassError
from .results import Rejection, Verdict

if TYPE_CHECKING:
    import pandas as pd

    from ._doubts import AllowedIds

BATCHES_AT_ONCE = 4
STILL_THE_PRESENT = 60_000
"""Clocks differ, so a time counts as the present up to so many milliseconds ahead. `go-live` allows as much."""
WRITER_HEADER = "Windlass-Writer"


class Writer:
    """Comes from `Client.writer`. Close it, or use it in a `with` statement. Any threads of one process may share it."""

    def __init__(self, transport: Transport, name: str | None, timeout: float) -> None:
        self.name = f"python-{uuid.uuid4()}" if name is None else name
        self.closed = False
        self._transport = transport
        self._process = os.getpid()
        self._thread = threading.local()
        self._thread.writes = True
        self._marks = Marks(transport, self.name, timeout)

    def send(
        self,
        links: Iterable[LinkTuple],
        *,
        time_unit: TimeUnit | None = None,
        key: str | None = None,
        restamp: bool = False,
    ) -> Verdict:
        """Sends any number of links, and returns once each has its verdict.

        The same links under the same `key` count only once, for an hour. With `restamp`, a late link is accepted
        with the time of the first open window.
        """
        self._require_open()
        if isinstance(links, Iterator):
            # A generator may wait long for its first link, and no window need wait with it.
            links = chain(list(islice(links, 1)), links)
        with self._marks.sending() as note_links:
            rows = rows_of(links, time_unit)
            if not rows:
                return Verdict()
            note_links(span_of(row[2] for row in rows))
            return _reported(self._send(batches_of(rows, is_keyed=key is not None), key, restamp))

    def send_frame(
        self,
        frame: pd.DataFrame,
        links: Iterable[tuple[str, str] | tuple[str, str, str]] | None = None,
        *,
        time: str = "time",
        prefixes: Mapping[str, str] | None = None,
        time_unit: TimeUnit | None = None,
        allow_ids: AllowedIds = False,
        in_order: bool = False,
        key: str | None = None,
        restamp: bool = False,
    ) -> Verdict:
        """Sends the links that a data frame's rows hold, and returns once each has its verdict.

        Each of `links` names two columns of ids, and may add a kind. By default they are `src` and `dst`, with the
        kind from the column `kind` if there is one. `prefixes` go before the ids of their columns.
        `allow_ids` lists ids that are accounts although they look like accidents, or is True for all.

        `in_order` is for history. It says that nobody will send anything older than this frame's newest link, so
        the rows are sent in the order of time and the windows before that link close. During a replay, it says so
        only for this writer.
        """
        self._require_open()
        with self._marks.sending() as note_links:
            from ._frame_links import FrameLinks

            table = FrameLinks(frame, links, time, prefixes or {}, time_unit, in_order, allow_ids)
            verdict = Verdict()
            if len(table):
                note_links(table.span())
                order = self._order_of(table.newest_until) if in_order else None
                verdict = self._send(table.batches(is_keyed=key is not None), key, restamp, order)
        verdict.skipped = table.skipped
        verdict.rejected += table.rejected
        return _reported(verdict)

    def replayed_until(self, time: Time) -> None:
        """Tells a restored cluster that this writer has sent all its links before a time. Other clusters ignore it."""
        self._require_open()
        if self._marks.replay.is_replaying:
            self._move_mark(millis(time))

    def caught_up(self) -> None:
        """Tells a restored cluster that this writer has no more old links. Other clusters ignore it."""
        self._require_open()
        if self._marks.replay.is_replaying:
            self._marks.replay.note_caught_up()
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
        owes_old_links = self._marks.replay.is_interrupted() or (has_failed and self._marks.replay.is_behind)
        if owes_old_links:
            log.warning("The writer %s has not finished its replay, so windows go on waiting for it", self.name)
        self._marks.stop(ends_writer=not owes_old_links)

    def _require_open(self) -> None:
        if self.closed:
            raise WindlassError("The writer is closed")
        if self._process != os.getpid():
            raise WindlassError("A writer belongs to the process that made it. Make one after the fork")

    def _order_of(self, newest_until: Callable[[int], int]) -> _Order | None:
        """Returns None where the wall clock closes the windows."""
        if self._marks.replay.is_replaying:
            return _Order(newest_until, self._marks.now(), self._move_mark)
        if self._transport.status()["clock"] == "manual":
            return _Order(newest_until, self._marks.now(), self._move_watermark)
        return None

    def _move_mark(self, time: int) -> None:
        self._marks.replay.note_sent_until(min(time, self._marks.now()))
        self._marks.tell()

    def _move_watermark(self, time: int) -> None:
        self._transport.json(Call("POST", "/v1/watermark", body=json_bytes({"time": time})))

    def _send(self, batches: Iterable[Batch], key: str | None, restamp: bool, order: _Order | None = None) -> Verdict:
        self._thread.writes = True
        stem = new_key() if key is None else key
        if not (stem.isascii() and stem.isprintable() and stem == stem.strip() and 0 < len(stem) <= 100):
            raise ValueError("A key has 1 to 100 printable ASCII characters, with no space at either end")
        verdict = Verdict()
        unanswered: deque[Batch] = deque()

        def calls() -> Iterator[Call]:
            for number, batch in enumerate(batches):
                unanswered.append(batch)
                if order and len(unanswered) == 1:
                    order.reach(batch.span.oldest)
                yield self._call_for(batch, f"{stem}/{number}", restamp, order)

        # The first batch goes alone. If the key was used for other links, the call is refused before any has counted.
        rest = calls()
        first = [self._transport.json(call) for call in islice(rest, key is not None)]
        for reply in chain(first, self._transport.each(rest, read_json, BATCHES_AT_ONCE)):
            batch = unanswered.popleft()
            _add(verdict, reply, batch)
            if order:
                # Up to the next link, whose batch would otherwise wait for the room of a later window.
                order.reach(unanswered[0].span.oldest if unanswered else batch.span.newest)
        return verdict

    def _call_for(self, batch: Batch, key: str, restamp: bool, order: _Order | None) -> Call:
        headers = {"Content-Type": batch.content_type, "Idempotency-Key": key, WRITER_HEADER: self.name}
        if order:
            headers[HOLDING_HEADER] = str(order.reachable(batch.span.oldest))
        query: dict[str, object] = {"late": "restamp" if restamp else None}
        if self._marks.began_on_manual_clock and not self._marks.replay.is_replaying:
            # Otherwise that clock takes only the next few windows, and history would be rejected as `future`.
            query["until"] = self._marks.now() + STILL_THE_PRESENT
        return Call("POST", "/v1/links", query, batch.body, headers)


class OpenWriters:
    """A client's writers, whose marks wait while the program waits for a call. It is the transport's `Watcher`."""

    def __init__(self) -> None:
        self._all: list[Writer] = []
        self._lock = threading.Lock()

    def add(self, writer: Writer) -> None:
        with self._lock:
            self._all = [*self, writer]

    def __iter__(self) -> Iterator[Writer]:
        return (writer for writer in self._all if not writer.closed and writer._process == os.getpid())

    def waiting(self, call: Call) -> ExitStack:
        """A slow export on a thread that only reads must not hold the whole cluster's windows."""
        waits = ExitStack()
        for writer in self:
            counts = call.role == "scoring" or (call.role == "other" and hasattr(writer._thread, "writes"))
            if counts and call.headers.get(WRITER_HEADER) != writer.name:
                waits.enter_context(writer._marks.progress.waiting())
        return waits

    def held_time(self, call: Call) -> int | None:
        # In a replay each writer goes at its own pace, so a batch does not take the room of another's window.
        sender = call.headers.get(WRITER_HEADER)
        holders = [each for each in self if sender in (None, each.name) or not each._marks.replay.is_behind]
        return min((writer._marks.told for writer in holders), default=None)


@dataclass
class _Order:
    """Closes the windows behind links that are sent in the order of time."""

    newest_until: Callable[[int], int]
    present: int
    move: Callable[[int], None]
    reached: int = 0

    def reachable(self, time: int) -> int:
        # A stray link of the future is rejected, and must not close the windows before it.
        return self.newest_until(min(time, self.present))

    def reach(self, time: int) -> None:
        if (time := self.reachable(time)) > self.reached:
            self.move(time)
            self.reached = time


def _reported(verdict: Verdict) -> Verdict:
    if verdict.rejected:
        verdict.rejected.sort(key=lambda rejection: rejection.index)
        log.warning("Some links were rejected: %s. The first: %s", verdict, verdict.rejected[0])
    return verdict


def _add(verdict: Verdict, reply: dict[str, Any], batch: Batch) -> None:
    verdict.accepted += reply["accepted"]
    for link in reply["rejected"]:
        verdict.rejected.append(Rejection(int(batch.positions[link["index"]]), link["reason"], link.get("detail")))
    for link in reply.get("restamped", ()):
        verdict.restamped[int(batch.positions[link["index"]])] = link["time"]
