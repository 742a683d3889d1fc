"""The client, from which every call starts."""

from __future__ import annotations

import os
import re
import time as clock
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import fields, replace
from typing import TYPE_CHECKING, Any, TypeVar

from ._exports import Download, Export
from ._transport import ATTEMPT_SECONDS, Call, Role, Transport, json_bytes, log, new_key, segment
from ._units import FIRST_DOUBTFUL, TimeUnit
from ._values import Id, Time, id_text, id_texts, millis, millis_of_all
from .errors import NoAnswer, Refused
from .results import Account, Link, Lookup, Near, Neighbour, Retraction, TagChange, Window
from .writer import STILL_THE_PRESENT, OpenWriters, Writer

if TYPE_CHECKING:
    import pandas as pd

    from ._doubts import AllowedIds

Record = TypeVar("Record", Window, Retraction)

NOT_FOUND = 404
ACCOUNTS_IN_A_CHANGE = 10_000
LONGEST_WAIT_SECONDS = 5.0
"""For one call that waits for a window, since a node that has stopped looks the same as one that waits."""


class Client:
    """A cluster's client. Make one for the whole program, and share it between threads.

    `urls` has one or more nodes, as a list or with commas between them. `token` and `ca`, the file of the cluster's
    certificate, are for a secured cluster. They default to WINDLASS_URL, WINDLASS_TOKEN and WINDLASS_CA.

    A call goes from node to node until it has an answer. After `patience` seconds it raises `NoAnswer`.
    """

    def __init__(
        self,
        urls: str | Iterable[str] | None = None,
        *,
        token: str | None = None,
        ca: str | os.PathLike[str] | None = None,
        patience: float = 600.0,
    ) -> None:
        if not 0 <= patience <= 3_000:
            raise ValueError("patience must be from 0 to 3,000 seconds, since the cluster keeps a key for an hour")
        if urls is None:
            urls = os.environ.get("WINDLASS_URL") or "http://127.0.0.1:7400"
        self._writers = OpenWriters()
        self._transport = Transport(
            urls.split(",") if isinstance(urls, str) else urls,
            (os.environ.get("WINDLASS_TOKEN", "") if token is None else token).strip() or None,
            os.fspath(ca or os.environ.get("WINDLASS_CA", "")) or None,
            patience,
            self._writers,
        )

    def close(self) -> None:
        """Closes the client's writers and connections."""
        self.__exit__(None)

    def __enter__(self) -> Client:
        return self

    def __exit__(self, error: object, *_: object) -> None:
        for writer in self._writers:
            writer.__exit__(error)
        self._transport.close()

    def writer(self, name: str | None = None, *, timeout: float = 30.0) -> Writer:
        """Registers a writer. From then on, a link that it is handed within the cluster's grace is never late.

        No two running writers may share a `name`. Without one it gets a new name each time, and backups do not list
        it. If the program dies or is cut off, windows wait for `timeout` seconds.
        """
        writer = Writer(self._transport, name, timeout)
        self._writers.add(writer)
        return writer

    def lookup(
        self, accounts: Iterable[Id], *, deadline: float = 1.0, window: int | None = None, before: Time | None = None
    ) -> Lookup:
        """Looks up as many as 100,000 accounts, or raises `NoAnswer` after `deadline` seconds.

        It reads the latest window, or `window`, or the last that ends by the time `before`.
        """
        body = json_bytes({"accounts": id_texts(accounts)})
        call = Call("POST", "/v1/lookup", _choice(window, before), body, role="scoring")
        reply = self._transport.json_by_deadline(call, deadline)
        found = [
            Account(each["account"], each["label"], each["size"], each["tags"], each.get("full", False))
            for each in reply["results"]
        ]
        return Lookup(reply["window"], reply["as_of"], found)

    def lookup_frame(
        self,
        frame: pd.DataFrame,
        accounts: str | Sequence[str],
        *,
        time: str = "time",
        prefixes: Mapping[str, str] | None = None,
        time_unit: TimeUnit | None = None,
        allow_ids: AllowedIds = False,
    ) -> pd.DataFrame:
        """Returns what was known before each row's time about the ids in the columns `accounts`, with the frame's index.

        The columns are `status`, `window` and `as_of`, and for each column C `C.account`, `C.label`, `C.size`, `C.full`
        and `C.tag:NAME`. A row whose window is not published (404) or no longer kept (410) has missing values.
        """
        from . import _features

        question = _features.rings(self._tag_names())
        return _features.ask(self._transport, question, frame, accounts, time, prefixes or {}, time_unit, allow_ids)

    def near(
        self,
        account: Id,
        *,
        hops: int = 2,
        kinds: str | Iterable[str] = (),
        max_degree: int = 1_000,
        limit: int = 1_000,
        deadline: float = 10.0,
        window: int | None = None,
        before: Time | None = None,
    ) -> Near:
        """Lists as many as `limit` accounts within `hops` links of one, by links of the given `kinds` or else by all.

        The search does not go on from an id with over `max_degree` neighbours. An unseen account is refused with a 404.
        """
        query = {"account": id_text(account), "hops": hops, "kind": _listed(kinds), "max_degree": max_degree}
        call = Call("GET", "/v1/near", query | {"limit": limit} | _choice(window, before), role="scoring")
        reply = self._transport.json_by_deadline(call, deadline)
        found = [
            Neighbour(
                each["account"],
                each["hops"],
                each.get("tags", []),
                each.get("busy", False),
                Link(*(each["via"][name] for name in Link._fields)) if "via" in each else None,
                each.get("via", {}).get("binds", True),
            )
            for each in reply["accounts"]
        ]
        return Near(reply["window"], reply["complete"], reply["tags"], found)

    def near_frame(
        self,
        frame: pd.DataFrame,
        accounts: str | Sequence[str],
        *,
        hops: int = 2,
        kinds: str | Iterable[str] = (),
        max_degree: int = 1_000,
        limit: int = 1_000,
        time: str = "time",
        prefixes: Mapping[str, str] | None = None,
        time_unit: TimeUnit | None = None,
        allow_ids: AllowedIds = False,
    ) -> pd.DataFrame:
        """Like `lookup_frame`, but counts what `near` would have found before each row's time.

        Each column C gives `C.account`, `C.reached`, `C.complete` and `C.near:NAME:DISTANCE`.
        """
        from . import _features

        question = _features.surroundings(self._tag_names(), hops, _listed(kinds), max_degree, limit)
        return _features.ask(self._transport, question, frame, accounts, time, prefixes or {}, time_unit, allow_ids)

    def tag(
        self,
        name: str,
        accounts: Iterable[Id],
        times: Iterable[Time] | None = None,
        *,
        time_unit: TimeUnit | None = None,
    ) -> TagChange:
        """Gives accounts a tag. With `times`, each has it from the window of its own time on, as history needs."""
        return self._change_tag(f"/v1/tags/{segment(name)}/add", accounts, times, time_unit)

    def untag(
        self,
        name: str,
        accounts: Iterable[Id],
        times: Iterable[Time] | None = None,
        *,
        time_unit: TimeUnit | None = None,
    ) -> TagChange:
        """Takes a tag away from accounts, in the same way."""
        return self._change_tag(f"/v1/tags/{segment(name)}/remove", accounts, times, time_unit)

    def retract(
        self,
        *,
        accounts: Iterable[Id] = (),
        links: Iterable[tuple[Id, Id] | tuple[Id, Id, str]] = (),
        seen: tuple[Time, Time] | None = None,
        kind: str | None = None,
        reason: str = "",
        key: str | None = None,
    ) -> Retraction:
        """Takes back all links of `accounts`, the pairs in `links`, or those of a `kind` that were `seen` only in a period.

        It needs the role admin, and cannot be undone. A repeat with the same `key` removes nothing more.
        """
        ids, pairs = id_texts(accounts), list(links)
        if any(isinstance(pair, str) or len(pair) not in (2, 3) for pair in pairs):
            raise TypeError('links must be a list such as [("ann", "bob"), ("ann", "card:7", "card")]')
        if seen is not None and (ids or pairs):
            raise ValueError("seen removes everybody's links of that period, so it does not go with accounts or links")
        if kind is not None and seen is None:
            raise ValueError('kind goes only with seen. A pair in links may have its own, as in ("ann", "7", "card")')
        removal = {
            "accounts": ids,
            "links": [
                dict(zip(("src", "dst", "kind"), (id_text(pair[0]), id_text(pair[1]), *pair[2:]))) for pair in pairs
            ],
            "seen": seen and {"from": millis(seen[0], FIRST_DOUBTFUL), "to": millis(seen[1], FIRST_DOUBTFUL)},
            "reason": reason,
        }
        body = {name: value for name, value in removal.items() if value} | ({} if kind is None else {"kind": kind})
        call = Call("POST", "/v1/retractions", body=json_bytes(body), headers={"Idempotency-Key": key or new_key()})
        return _record(Retraction, self._transport.json(call))

    def retraction(self, id: str) -> Retraction:
        """Tells how far a retraction has come."""
        return _record(Retraction, self.get(f"/v1/retractions/{segment(id)}"))

    def window(self, number: int | None = None, *, wait: float = 0.0) -> Window:
        """Describes a window, by default the latest. It waits up to `wait` seconds for it to be published."""
        path = f"/v1/windows/{'latest' if number is None else int(number)}"
        gives_up_at = clock.monotonic() + wait
        role: Role = "wait for a window" if wait > 0 else "scoring"
        while True:
            seconds = min(max(0.0, gives_up_at - clock.monotonic()), LONGEST_WAIT_SECONDS)
            call = Call(
                "GET", path, {"wait": f"{round(seconds * 1_000)}ms"}, timeout=ATTEMPT_SECONDS + seconds, role=role
            )
            try:
                return _record(Window, self._transport.json(call))
            except Refused as refusal:
                if refusal.status != NOT_FOUND or clock.monotonic() >= gives_up_at:
                    raise

    def publish(self, time: Time, *, past_the_present: bool = False) -> Window:
        """Waits until the window that holds a time is published. On the manual clock it first closes that window.

        A window that has not ended is closed only with `past_the_present`, since the cluster cannot go live until it has.
        """
        status = self._transport.status()
        number = millis(time) // status["window_ms"]
        if status["clock"] == "manual" and not status["replaying"] and number >= status["first_open_window"]:
            end = (number + 1) * status["window_ms"]
            if end > status["time"] + STILL_THE_PRESENT and not past_the_present:
                raise ValueError(
                    f"The window of {time} has not ended. If it were closed, all links would be late and the cluster "
                    "could not go live until it has. Give an earlier time, or past_the_present=True"
                )
            self._transport.json(Call("POST", "/v1/watermark", body=json_bytes({"time": end})))
        try:
            return self.window(number, wait=self._transport.patience)
        except Refused as refusal:
            if refusal.status != NOT_FOUND:
                raise
            raise NoAnswer(f"Window {number} is not published yet: {self.status()['blocked_by']}") from refusal

    def labels(self, window: int | None = None) -> pd.DataFrame:
        """Returns every account of a window, by default the latest, with its ring's label, size and tags."""
        from . import _frame_exports

        return _frame_exports.labels(self._transport, self._number_of(window))

    def export_frame(self, export: Export, window: int | None = None, *, splits_known: bool = False) -> pd.DataFrame:
        """Returns a whole export of a window. The merges of one with retractions need `splits_known`."""
        from . import _frame_exports

        return _frame_exports.csv_export(self._transport, export, self._number_of(window), _splits(splits_known))

    def export_rows(
        self, export: Export, window: int | None = None, *, splits_known: bool = False
    ) -> Iterator[dict[str, Any]]:
        """Yields an export's rows as they arrive, and needs no pandas. It raises if the export is cut short."""
        return Download(export, self._number_of(window), _splits(splits_known)).rows(self._transport)

    def status(self) -> dict[str, Any]:
        """Returns the reply of `GET /v1/status`."""
        status: dict[str, Any] = self.get("/v1/status")
        return status

    def get(self, path: str, query: Mapping[str, object] | None = None) -> Any:
        """Makes any other read, and returns its JSON. Put ids in the `query`, which is escaped."""
        if not path.startswith("/"):
            raise ValueError("A path starts with a slash, as in /v1/status")
        call = Call("GET", path, query or {})
        waits = re.search(r"[?&]wait=|/events", call.target())
        return self._transport.json(replace(call, role="wait for a window") if waits else call)

    def _number_of(self, window: int | None) -> int:
        return self.window().window if window is None else int(window)

    def _tag_names(self) -> list[str]:
        try:
            return list(self._transport.json(Call("GET", "/v1/tags", role="scoring"))["tags"])
        except Refused as refusal:
            if refusal.status != NOT_FOUND:
                raise
            # No window is published yet.
            return []

    def _change_tag(
        self, path: str, accounts: Iterable[Id], times: Iterable[Time] | None, unit: TimeUnit | None
    ) -> TagChange:
        columns: dict[str, Sequence[object]] = {"accounts": id_texts(accounts)}
        query: dict[str, object] = {}
        dates: list[int] = []
        if times is not None:
            columns["times"] = dates = _millis_of_column(times, unit)
            if len(dates) != len(columns["accounts"]):
                raise ValueError(f"There are {len(columns['accounts'])} accounts, but {len(dates)} times")
            status = self._transport.status(role="scoring")
            # Otherwise the manual clock takes only the next few windows.
            query["until"] = status["time"] + STILL_THE_PRESENT if status["clock"] == "manual" else None
        window, late, future = 0, [], []
        for start in range(0, max(1, len(columns["accounts"])), ACCOUNTS_IN_A_CHANGE):
            part = slice(start, start + ACCOUNTS_IN_A_CHANGE)
            body = json_bytes({name: column[part] for name, column in columns.items()})
            reply = self._transport.json(
                Call("POST", path, query, body, {"Idempotency-Key": new_key()}, role="scoring")
            )
            window = reply["window"]
            late += [index for index, time in enumerate(dates[part], start) if time < window * status["window_ms"]]
            future += [start + index for index in reply.get("future", ())]
        if late or future:
            log.warning("Of the tags' times, %d lie in closed windows, and %d too far ahead", len(late), len(future))
        return TagChange(window, late, future)


def _millis_of_column(times: Iterable[Time], unit: TimeUnit | None) -> list[int]:
    """A data frame's column is read as `send_frame` would read it."""
    if hasattr(times, "iloc"):
        from ._columns import times_in

        return list(times_in(times, unit).tolist())  # type: ignore[arg-type]
    return millis_of_all(list(times), unit, is_column=True)


def _listed(kinds: str | Iterable[str]) -> list[str]:
    if isinstance(kinds, str) and "," in kinds:
        raise ValueError(
            f"Give several kinds as a list, such as {kinds.split(',')}. Put a kind with a comma in a list too"
        )
    return [kinds] if isinstance(kinds, str) else list(kinds)


def _choice(window: int | None, before: Time | None) -> dict[str, object]:
    return {"window": window, "before": None if before is None else millis(before)}


def _splits(are_known: bool) -> dict[str, object]:
    return {"splits": "known" if are_known else None}


def _record(kind: type[Record], reply: Mapping[str, Any]) -> Record:
    return kind(**{field.name: reply[field.name] for field in fields(kind)})
