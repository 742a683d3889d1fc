"""Encodes links as the bodies of requests."""

import csv
import io
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import TypeAlias

from ._progress import Span
from ._units import TimeUnit
from ._values import Id, Time, id_text, millis_of_all

LinkTuple: TypeAlias = tuple[Id, Id, Time] | tuple[Id, Id, Time, str | None]

CSV_HEADER = "src,dst,time,kind\n"
"""Every body has it, or a first link of the accounts "src" and "dst" could be taken for one."""
LINKS_IN_A_BATCH = 10_000
"""With the longest ids, this many still fit the smallest node's limit on a body."""


@dataclass(frozen=True)
class Batch:
    body: bytes
    content_type: str
    positions: Sequence[int]
    """Of its links, among all that the caller gave."""
    span: Span


def span_of(times: Iterable[int]) -> Span:
    ordered = sorted(times)
    return Span(ordered[0], ordered[len(ordered) // 2], ordered[-1])


def rows_of(links: Iterable[LinkTuple], time_unit: TimeUnit | None = None) -> list[tuple[str, str, int, str]]:
    if hasattr(links, "columns"):
        raise TypeError("For a data frame, use send_frame")
    rows = [_row_of(link) for link in links]
    times = millis_of_all([row[2] for row in rows], time_unit)
    return [(src, dst, time, kind) for (src, dst, _, kind), time in zip(rows, times)]


def _row_of(link: LinkTuple) -> tuple[str, str, Time, str]:
    if not isinstance(link, (tuple, list)) or len(link) not in (3, 4):
        raise TypeError(f"A link must be (src, dst, time) or (src, dst, time, kind), not {link!r}")
    kind = link[3] if len(link) == 4 else None
    if not isinstance(kind, str | None):
        raise TypeError(f"A kind must be a text, not {kind!r}")
    return id_text(link[0]), id_text(link[1]), link[2], kind or ""


def batches_of(rows: Sequence[tuple[str, str, int, str]], is_keyed: bool) -> list[Batch]:
    """Under a caller's key, the links are sorted, so that the same ones in any order give the same batches."""
    order: Sequence[int] = range(len(rows))
    if is_keyed:
        order = sorted(order, key=lambda position: (rows[position][2], rows[position]))
    batches = []
    for start in range(0, len(rows), LINKS_IN_A_BATCH):
        positions = order[start : start + LINKS_IN_A_BATCH]
        some = [rows[position] for position in positions]
        text = io.StringIO()
        csv.writer(text, quoting=csv.QUOTE_NONNUMERIC, lineterminator="\n").writerows(some)
        body = (CSV_HEADER + text.getvalue()).encode()
        batches.append(Batch(body, "text/csv", positions, span_of(row[2] for row in some)))
    return batches
