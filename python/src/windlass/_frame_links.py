"""Turns a data frame's rows into batches of links, column by column."""

from collections.abc import Iterable, Iterator, Mapping
from typing import cast

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
from numpy.typing import NDArray

from ._batches import CSV_HEADER, LINKS_IN_A_BATCH, Batch
from ._columns import Array, as_text, column_of, kinds_in, times_in
from ._doubts import AllowedIds, IdColumn, refuse_sentinels
from ._id_kinds import require_one_kind
from ._progress import Span
from ._row_marks import deletions, refuse_non_matches
from ._units import TimeUnit
from .results import Rejection

INTEGER_LINKS_IN_A_BATCH = 50_000


class FrameLinks:
    """A frame's links, row by row or in the order of time. All columns are checked before any link is sent."""

    def __init__(
        self,
        frame: pd.DataFrame,
        links: Iterable[tuple[str, ...]] | None,
        time: str,
        prefixes: Mapping[str, str],
        time_unit: TimeUnit | None,
        in_order: bool,
        allow_ids: AllowedIds = False,
    ) -> None:
        rules = _checked([("src", "dst")] if links is None else list(links), prefixes)
        row_times = times_in(column_of(frame, time), time_unit)
        names = dict.fromkeys(name for rule in rules for name in rule[:2])
        columns = {name: IdColumn(frame, name, prefixes.get(name, ""), allow_ids) for name in names}
        for of_one_kind in [list(columns.values())] if links is None else [[each] for each in columns.values()]:
            refuse_sentinels(of_one_kind)
        ids = {name: column.ids for name, column in columns.items()}
        if links is None and "kind" in frame.columns:
            kinds = [kinds_in(column_of(frame, "kind"))]
        else:
            kinds = [pa.repeat(pa.scalar("".join(rule[2:]), pa.large_string()), len(frame)) for rule in rules]
        self._is_binary = all(column.type == pa.int64() for column in ids.values()) and not any(
            pc.any(pc.not_equal(column, "")).as_py() for column in kinds
        )
        if not self._is_binary:
            ids = {name: as_text(column) for name, column in ids.items()}

        # Each rule's links follow those of the one before, so rule R's link of a row is at R * len(frame) + row.
        self._src, self._dst = (pa.concat_arrays([ids[rule[end]] for rule in rules]) for end in (0, 1))
        self._kinds = pa.concat_arrays(kinds)
        has_link = (_is_valid(self._src) & _is_valid(self._dst)).reshape(len(rules), len(frame)).T
        self.skipped = int((~has_link.any(axis=1)).sum())
        self.rejected = _take_refused(
            has_link, deletions(frame), [[columns[name] for name in rule[:2]] for rule in rules]
        )
        counts = has_link.any(axis=1)
        refuse_non_matches(frame, names, time, counts)
        require_one_kind(frame, list(columns.values()), prefixes, counts)
        rows, rule_numbers = np.nonzero(has_link)
        order = np.argsort(row_times[rows], kind="stable") if in_order else slice(None)
        self._rows = rows[order]
        self._places = (rule_numbers * len(frame) + rows)[order]
        self._times = row_times[self._rows]

    def __len__(self) -> int:
        return len(self._rows)

    def span(self) -> Span:
        return _span_of(self._times)

    def newest_until(self, time: int) -> int:
        """Returns the time of the newest link that is not after a time, or 0. The links must be in order."""
        count = np.searchsorted(self._times, time, side="right")
        return max(0, int(self._times[count - 1])) if count else 0

    def batches(self, is_keyed: bool = False) -> Iterator[Batch]:
        """Under a caller's key, the batches depend on the links alone: they are those that `batches_of` would give."""
        is_binary = self._is_binary and not is_keyed
        size = INTEGER_LINKS_IN_A_BATCH if is_binary else LINKS_IN_A_BATCH
        order = self._sorted() if is_keyed else None
        for start in range(0, len(self), size):
            part = slice(start, start + size) if order is None else order[start : start + size]
            places, times = self._places[part], self._times[part]
            src, dst = self._src.take(places), self._dst.take(places)
            if is_binary:
                body = np.column_stack([src.to_numpy(), dst.to_numpy(), times]).astype("<i8", copy=False).tobytes()
            else:
                body = _csv_of([as_text(src), as_text(dst), times, self._kinds.take(places)])
            content_type = "application/octet-stream" if is_binary else "text/csv"
            yield Batch(body, content_type, cast(list[int], self._rows[part]), _span_of(times))

    def _sorted(self) -> NDArray[np.uint64]:
        texts = [as_text(column.take(self._places)) for column in (self._src, self._dst, self._kinds)]
        table = pa.table([self._times, *texts], ["time", "src", "dst", "kind"])
        return np.asarray(pc.sort_indices(table, [(name, "ascending") for name in table.column_names]))


def _checked(rules: list[tuple[str, ...]], prefixes: Mapping[str, str]) -> list[tuple[str, ...]]:
    if not rules or any(isinstance(rule, str) or len(rule) not in (2, 3) for rule in rules):
        raise TypeError('links must be a list such as [("payer", "card", "card"), ("payer", "payee")]')
    if unused := prefixes.keys() - {name for rule in rules for name in rule[:2]}:
        raise ValueError(f"prefixes names {sorted(unused)}, which no link uses")
    return rules


def _take_refused(
    has_link: NDArray[np.bool_], refused_rows: Mapping[int, str], ends_of_rules: list[list[IdColumn]]
) -> list[Rejection]:
    """Clears the links that must not be sent in `has_link`, which has a column for each rule, and returns why."""
    rejected = []
    for number, ends in enumerate(ends_of_rules):
        refusals = {row: end.refusal_at(row) for end in ends for row in np.flatnonzero(end.is_placeholder).tolist()}
        for row, refusal in {**refusals, **refused_rows}.items():
            if has_link[row, number]:
                has_link[row, number] = False
                rejected.append(Rejection(row, "invalid", refusal))
    return rejected


def _is_valid(values: Array) -> NDArray[np.bool_]:
    return np.asarray(values.is_valid())


def _span_of(times: NDArray[np.int64]) -> Span:
    middle = len(times) // 2
    return Span(int(times.min()), int(np.partition(times, middle)[middle]), int(times.max()))


def _csv_of(columns: list[Array]) -> bytes:
    out = pa.BufferOutputStream()
    pyarrow.csv.write_csv(pa.table(columns, CSV_HEADER.split(",")), out, pyarrow.csv.WriteOptions(include_header=False))
    return CSV_HEADER.encode() + bytes(out.getvalue())
