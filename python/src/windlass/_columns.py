"""Reads a data frame's columns as ids and times. What could be misread is refused, with the column's name."""

import re
from datetime import date, datetime, timezone
from typing import Any, TypeAlias

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from . import _units
from ._units import END_OF_MILLIS, FIRST_MILLIS, NANOSECONDS, ROWS_SAMPLED, TimeUnit
from ._values import id_text, type_name, unchecked_millis

Array: TypeAlias = Any
"""An array of pyarrow's, which has no types to check."""


def plain(name: object) -> str:
    """Returns a column's name in lower case, with only its letters and digits."""
    return re.sub(r"[\W_]", "", str(name)).lower()


def column_of(frame: pd.DataFrame, name: str) -> "pd.Series[Any]":
    if not isinstance(frame, pd.DataFrame):
        raise TypeError(f"Give a pandas DataFrame, not a {type_name(frame)}. Convert it, as with to_pandas()")
    if list(frame.columns).count(name) != 1:
        raise ValueError(f"The frame needs one column {name!r}. It has {list(frame.columns)}")
    return frame[name]


def ids_in(column: "pd.Series[Any]") -> Array:
    """Returns 64-bit integers or texts. An id that is missing or empty is null."""
    ids = _array_of(column)
    if pa.types.is_floating(ids.type):
        ids = _whole_numbers(column, ids)
    if pa.types.is_integer(ids.type) and ids.type != pa.uint64():
        return ids.cast(pa.int64())
    if not (pa.types.is_integer(ids.type) or _is_text(ids) or ids.null_count == len(ids)):
        raise TypeError(f"The column {column.name!r} must hold texts or integers as its ids, not {ids.type}")
    texts = as_text(ids)
    return pc.if_else(pc.equal(texts, ""), None, texts)


def prefixed(ids: Array, prefix: str) -> Array:
    return pc.binary_join_element_wise(_large(prefix), as_text(ids), _large("")) if prefix else ids


def kinds_in(column: "pd.Series[Any]") -> Array:
    return as_text(ids_in(column)).fill_null("")


def as_text(values: Array) -> Array:
    return values.cast(pa.large_string())


def times_in(column: "pd.Series[Any]", unit: TimeUnit | None) -> NDArray[np.int64]:
    """Returns milliseconds since 1970. A timestamp without a zone is in UTC, as in the files that the commands read."""
    is_stated = _units.checked(unit) is not None
    unit = unit or _units.unit_in(column.name)
    missing = column.isna().to_numpy()
    if missing.any():
        raise ValueError(f"The column {column.name!r} has no time at position {missing.argmax()}")
    if len(column) == 0:
        return np.empty(0, np.int64)
    if isinstance(column.dtype, pd.CategoricalDtype):
        column = column.astype(column.cat.categories.dtype)
    # Timestamps stay objects if they have several zones, or are mixed with dates. Pyarrow would cut those to days.
    column = column.infer_objects()
    if column.dtype == object and all(isinstance(value, date) for value in column):
        return np.array([unchecked_millis(_moment_of(value)) for value in column], np.int64)
    times = _array_of(column)
    if pa.types.is_date(times.type):
        times = times.cast(pa.timestamp("ms"))
    if pa.types.is_timestamp(times.type):
        return _scaled(times.cast(pa.int64()).to_numpy(), times.type.unit)
    if not (pa.types.is_integer(times.type) or pa.types.is_floating(times.type)):
        advice = "pandas.to_datetime reads texts"
        raise TypeError(f"The column {column.name!r} must hold timestamps or numbers, not {times.type}. {advice}")
    numbers = times.to_numpy()
    if not np.isfinite(numbers).all() or numbers.dtype in (np.float16, np.float32):
        raise ValueError(f"The column {column.name!r} has numbers that are too coarse or too large for times")
    if not is_stated and unit in (None, "ms"):
        seconds_from = _units.FIRST_DOUBTFUL if unit is None else _units.FIRST_SECONDS
        _require_millis(numbers, f"in the column {column.name!r}", seconds_from)
    if np.abs(numbers.astype(np.float64)).max() * NANOSECONDS[unit or "ms"] / NANOSECONDS["ms"] >= 2**62:
        raise ValueError(f"The column {column.name!r} has numbers that are too large for times")
    millis = _scaled(numbers if numbers.dtype == np.float64 else numbers.astype(np.int64), unit or "ms")
    later = millis[ROWS_SAMPLED:]
    suspects = later[(later >= _units.FIRST_DOUBTFUL) & (later < _units.END_OF_SECONDS)][:1].tolist()
    _units.refuse_stray_unit(millis[:ROWS_SAMPLED].tolist() + suspects, f"in the column {column.name!r}")
    return millis


def _require_millis(numbers: NDArray[Any], where: str, seconds_from: int) -> None:
    # The rows may be sorted, so that the first ones are unlike most.
    first, spread = numbers[:ROWS_SAMPLED].tolist(), numbers[:: 1 + len(numbers) // ROWS_SAMPLED].tolist()
    for sample in first, spread:
        remedy = "Give time_unit, or use pandas.to_datetime"
        _units.require_millis(sample, where, remedy, is_column=True, seconds_from=seconds_from)
    if _units.are_dated(spread):
        for stray in numbers[(numbers != 0) & ((numbers < FIRST_MILLIS) | (numbers >= END_OF_MILLIS))][:1]:
            raise ValueError(f"{stray} {where} has another unit than most times, which are milliseconds")


def _moment_of(value: date) -> datetime:
    moment = value if isinstance(value, datetime) else datetime(value.year, value.month, value.day)
    return moment if moment.tzinfo else moment.replace(tzinfo=timezone.utc)


def _scaled(numbers: NDArray[Any], unit: str) -> NDArray[np.int64]:
    scaled = numbers * 1_000 if unit == "s" else numbers // (NANOSECONDS["ms"] // NANOSECONDS[unit])
    return scaled.astype(np.int64)


def _array_of(column: "pd.Series[Any]") -> Array:
    if isinstance(column.dtype, pd.CategoricalDtype) and column.cat.categories.dtype == object:
        column = column.astype(object)
    if column.dtype == object and pd.api.types.infer_dtype(column) not in ("string", "empty"):
        return _array_of_objects(column)
    values = pa.array(column, from_pandas=True)
    values = values.combine_chunks() if isinstance(values, pa.ChunkedArray) else values
    return values.dictionary_decode() if pa.types.is_dictionary(values.type) else values


def _array_of_objects(column: "pd.Series[Any]") -> Array:
    try:
        texts = [None if is_missing else id_text(value) for value, is_missing in zip(column, column.isna())]
    except TypeError as error:
        raise TypeError(f"In the column {column.name!r}: {error}") from None
    return pa.array(texts, pa.large_string())


def _whole_numbers(column: "pd.Series[Any]", numbers: Array) -> Array:
    """Pandas turns integers into floats beside a missing value. That loses nothing only while they are small."""
    values = numbers.drop_null().to_numpy()
    exact_below = 2 ** (np.finfo(values.dtype).nmant + 1)
    if not ((values == np.floor(values)) & (np.abs(values) < exact_below)).all():
        raise ValueError(f"The column {column.name!r} has fractions or rounded numbers. Read its ids as text or Int64")
    return numbers.cast(pa.int64())


def _is_text(values: Array) -> bool:
    return bool(values.type in (pa.string(), pa.large_string(), pa.string_view()))


def _large(text: str) -> Any:
    return pa.scalar(text, pa.large_string())
