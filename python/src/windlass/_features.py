"""Asks about each row of a data frame in the last window before the row's time, and lays the answers out as columns."""

from collections import Counter
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
import pandas as pd
from numpy.typing import NDArray

from ._columns import as_text, column_of, times_in
from ._doubts import AllowedIds, IdColumn
from ._transport import Call, Transport, json_bytes, log, read_json
from ._units import TimeUnit

CALL_SECONDS = 30.0
CALLS_AT_ONCE = 6
MOST_HOPS = 100
OK = 200
ANY_ACCOUNT = "0"
"""A row without any id still has a window, which a question about any account tells."""


@dataclass(frozen=True)
class Feature:
    name: str
    dtype: str
    value_in: Callable[[dict[str, Any]], object]


@dataclass(frozen=True)
class Question:
    """A call that takes `queries`, its further fields, and the features that each of its results gives."""

    path: str
    fields: Mapping[str, object]
    most_queries: int
    features: Sequence[Feature]


def rings(tags: Sequence[str]) -> Question:
    def count_of(tag: str) -> Feature:
        return Feature(f"tag:{tag}", "Int64", lambda result: result["tags"].get(tag, 0))

    features = [
        Feature("label", "string", lambda result: result["label"]),
        Feature("size", "Int64", lambda result: result["size"]),
        Feature("full", "boolean", lambda result: result.get("full", False)),
    ]
    return Question("/v1/lookup-each", {}, 4_096, features + [count_of(tag) for tag in tags])


def surroundings(tags: Sequence[str], hops: int, kinds: Sequence[str], max_degree: int, limit: int) -> Question:
    def count_of(tag: str, distance: int) -> Feature:
        def count_in(result: dict[str, Any]) -> object:
            return result["tags"][tag][distance] if tag in result["tags"] else 0

        return Feature(f"near:{tag}:{distance}", "Int64", count_in)

    if not 0 <= hops <= MOST_HOPS:
        raise ValueError(f"hops must be from 0 to {MOST_HOPS}")
    features = [
        Feature("reached", "Int64", lambda result: result["reached"]),
        Feature("complete", "boolean", lambda result: result["complete"]),
        *(count_of(tag, distance) for tag in tags for distance in range(hops + 1)),
    ]
    fields = {"hops": hops, "max_degree": max_degree, "limit": limit} | ({"kinds": kinds} if kinds else {})
    # With the largest limit, a call takes no more queries than this.
    return Question("/v1/near-each", fields, 1_000, features)


def ask(
    transport: Transport,
    question: Question,
    frame: pd.DataFrame,
    columns_of_ids: str | Sequence[str],
    time: str,
    prefixes: Mapping[str, str],
    time_unit: TimeUnit | None,
    allow_ids: AllowedIds,
) -> pd.DataFrame:
    accounts = [columns_of_ids] if isinstance(columns_of_ids, str) else list(columns_of_ids)
    if not accounts or len(set(accounts)) < len(accounts):
        raise ValueError("accounts must name at least one column, and none twice")
    if unused := prefixes.keys() - set(accounts):
        raise ValueError(f"prefixes names {sorted(unused)}, which accounts lacks")
    times = times_in(column_of(frame, time), time_unit)
    if not frame.index.is_unique:
        raise ValueError(
            "The frame's index repeats, so a join would give rows the features of others. Use reset_index(drop=True)"
        )
    ids = np.empty((len(frame), len(accounts)), object)
    for number, name in enumerate(accounts):
        of_ids = IdColumn(frame, name, prefixes.get(name, ""), allow_ids)
        ids[:, number] = as_text(of_ids.ids).to_pylist()
        ids[of_ids.is_placeholder, number] = None
    has_id = pd.notna(ids)
    is_asked = has_id.copy()
    is_asked[:, 0] |= ~has_id.any(axis=1)

    # In the order of time, since each further window makes a call slower.
    by_time = np.argsort(times, kind="stable")
    places, columns = np.nonzero(is_asked[by_time])
    rows = by_time[places]
    parts = [slice(start, start + question.most_queries) for start in range(0, len(rows), question.most_queries)]

    def calls() -> Iterator[Call]:
        for part in parts:
            pairs = zip(ids[rows[part], columns[part]], times[rows[part]].tolist())
            queries = [{"account": account or ANY_ACCOUNT, "before": before} for account, before in pairs]
            body = json_bytes({"queries": queries, **question.fields})
            yield Call("POST", question.path, body=body, timeout=CALL_SECONDS, role="scoring")

    status = np.full(len(frame), OK)
    windows = {name: np.full(len(frame), None) for name in ("window", "as_of")}
    values = {feature.name: np.full(ids.shape, None) for feature in question.features}
    for part, reply in zip(parts, transport.each(calls(), read_json, CALLS_AT_ONCE)):
        codes = np.array([result.get("status", OK) for result in reply["results"]])
        found = codes == OK
        status[rows[part][~found]] = codes[~found]
        results = [result for result in reply["results"] if "status" not in result]
        found_rows, found_columns = rows[part][found], columns[part][found]
        for name, column in windows.items():
            column[found_rows] = [result[name] for result in results]
        for feature in question.features:
            values[feature.name][found_rows, found_columns] = [feature.value_in(result) for result in results]

    has_window = status == OK
    if not has_window.all():
        counts = Counter(status[~has_window].tolist())
        log.warning("%d rows have no window, and so no features. Their statuses: %s", counts.total(), dict(counts))
    table: dict[str, Any] = {"status": status}
    table |= {name: _column(column, has_window, "Int64") for name, column in windows.items()}
    for number, name in enumerate(accounts):
        table[f"{name}.account"] = _column(ids[:, number], has_id[:, number], "string")
        for feature in question.features:
            is_known = has_id[:, number] & has_window
            table[f"{name}.{feature.name}"] = _column(values[feature.name][:, number], is_known, feature.dtype)
    return pd.DataFrame(table, index=frame.index)


def _column(values: NDArray[Any], is_known: NDArray[np.bool_], dtype: str) -> Any:
    return (
        pd.Series(np.where(is_known, values, np.array(None)), dtype=object)
        .astype(pd.api.types.pandas_dtype(dtype))
        .array
    )
