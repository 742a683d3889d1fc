"""Turns single ids and times into what the cluster takes."""

import operator
from collections.abc import Iterable, Sequence
from datetime import datetime, timedelta, timezone
from typing import SupportsIndex, TypeAlias

from . import _units
from ._units import END_OF_MILLIS, FIRST_MILLIS, FIRST_SECONDS, NANOSECONDS, TimeUnit

Id: TypeAlias = str | SupportsIndex
"""A text or an integer. 7 and "7" are one account, and "007" is another."""

Time: TypeAlias = SupportsIndex | datetime
"""Milliseconds since 1970, or a datetime with a time zone."""

EPOCH = datetime(1970, 1, 1, tzinfo=timezone.utc)
MILLISECOND = timedelta(milliseconds=1)


def type_name(value: object) -> str:
    """Names the library too, since several have a DataFrame."""
    return f"{type(value).__module__.partition('.')[0]}.{type(value).__name__}".removeprefix("builtins.")


def id_text(account: Id) -> str:
    if isinstance(account, str):
        return account
    if isinstance(account, bool) or not hasattr(account, "__index__"):
        raise TypeError(f"An id must be a text or an integer, not {account!r}")
    return str(operator.index(account))


def id_texts(accounts: Iterable[Id]) -> list[str]:
    # Each of these can be iterated too, and would give letters, bytes or the names of columns.
    if isinstance(accounts, (str, bytes)) or hasattr(accounts, "columns"):
        raise TypeError(f"Give a list or a column of ids, not a {type_name(accounts)}")
    return [id_text(account) for account in accounts]


def millis(time: Time, seconds_from: int = FIRST_SECONDS) -> int:
    """Reads one time. A number that looks like another unit is refused."""
    if not isinstance(time, datetime):
        _units.require_millis([unchecked_millis(time)], "as a time", "Give a datetime", seconds_from=seconds_from)
    return unchecked_millis(time)


def millis_of_all(times: Sequence[Time], unit: TimeUnit | None, is_column: bool = False) -> list[int]:
    """Reads the times of a call. In a column, no single number may have another unit than most."""
    read = [unchecked_millis(time) for time in times]
    if _units.checked(unit):
        scale = NANOSECONDS[unit or "ms"]
        read = [
            number if isinstance(time, datetime) else number * scale // NANOSECONDS["ms"]
            for time, number in zip(times, read)
        ]
    else:
        numbers = [number for time, number in zip(times, read) if not isinstance(time, datetime)]
        _units.require_millis(numbers, "among the times", "Give time_unit, or datetimes", is_column)
        if is_column and _units.are_dated(read):
            for stray in (number for number in numbers if number and not FIRST_MILLIS <= number < END_OF_MILLIS):
                raise ValueError(f"{stray} among the times has another unit than most, which are milliseconds")
    _units.refuse_stray_unit(read, "of this call")
    return read


def unchecked_millis(time: Time) -> int:
    if isinstance(time, datetime):
        if time.tzinfo is None:
            raise ValueError(f"The time {time} has no zone. For the present, use datetime.now(timezone.utc)")
        return (time - EPOCH) // MILLISECOND
    if isinstance(time, bool) or not hasattr(time, "__index__"):
        raise TypeError(f"A time must be a datetime, or whole milliseconds since 1970, not {time!r}")
    return operator.index(time)
