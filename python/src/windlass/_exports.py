"""Reads exports, and proves that they are whole."""

import csv
import io
from collections.abc import Iterator, Mapping
from dataclasses import replace
from typing import Any, Literal, TypeAlias

import urllib3
from urllib3 import BaseHTTPResponse

from ._transport import AttemptFailed, Call, Transport, new_key
from .errors import WindlassError

Export: TypeAlias = Literal["labels", "links", "merges", "splits", "full-accounts"]

PATHS = {
    "labels": "/v1/labels",
    "links": "/v1/windows/{}/links",
    "merges": "/v1/windows/{}/merges",
    "splits": "/v1/windows/{}/splits",
    "full-accounts": "/v1/full-accounts",
}
NUMBER_COLUMNS = {"time", "size", "window"}
SILENCE_SECONDS = 60.0
"""An export pauses while a window waits for its loop."""
CUT_SHORT = "the export was cut short"


class Download:
    """One export's call. The node ends a whole export with a random text, since a proxy may hide a broken connection."""

    def __init__(self, export: Export, window: int, query: Mapping[str, object], mark: str = "") -> None:
        if export not in PATHS:
            raise ValueError(f"The exports are {list(PATHS)}, not {export!r}")
        mark = mark or new_key()
        self._end = f"{mark}\n".encode()
        path = PATHS[export].format(window)
        headers = {"Windlass-End-Mark": mark}
        self.call = Call("GET", path, {"window": window, **query}, headers=headers, timeout=SILENCE_SECONDS)

    def read_whole(self, response: BaseHTTPResponse) -> memoryview:
        body = response.read()
        if not body.endswith(self._end):
            raise AttemptFailed(CUT_SHORT)
        return memoryview(body)[: -len(self._end)]

    def rows(self, transport: Transport) -> Iterator[dict[str, Any]]:
        """Yields the rows as they arrive. One that is cut short is never yielded."""
        call = replace(self.call, stream_timeout=max(transport.patience, SILENCE_SECONDS))
        response = transport.exchange(call, lambda response: response)
        try:
            rows = csv.reader(self._lines(response))
            names = next(rows)
            numbers = [name for name in names if name in NUMBER_COLUMNS]
            for values in rows:
                row: dict[str, Any] = dict(zip(names, values))
                for name in numbers:
                    row[name] = int(row[name])
                if row.get("label") == "":
                    row["label"] = None
                yield row
        except (urllib3.exceptions.HTTPError, UnicodeDecodeError) as error:
            raise WindlassError(f"Start again, since {CUT_SHORT}: {error}") from error
        finally:
            response.close()

    def _lines(self, response: BaseHTTPResponse) -> Iterator[str]:
        response.auto_close = False  # type: ignore[attr-defined]
        end = self._end.decode()
        for line in io.TextIOWrapper(response, encoding="utf-8", newline="\n"):  # type: ignore[type-var]
            if line == end:
                return
            if not line.endswith("\n"):
                break
            yield line
        raise WindlassError(f"Start again, since {CUT_SHORT}")
