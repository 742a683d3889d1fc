"""Tells what numbers count as times. Those that may well be something else than milliseconds are refused."""

import re
import time
from collections.abc import Callable, Sequence
from typing import Literal, TypeAlias

TimeUnit: TypeAlias = Literal["s", "ms", "us", "ns"]

NANOSECONDS = {"s": 10**9, "ms": 10**6, "us": 10**3, "ns": 1}
ROWS_SAMPLED = 2_000
"""As for a file, the first rows show how a column is written."""

# As seconds these are the years from 2001 to 2096, and as milliseconds some weeks of 1970.
FIRST_SECONDS, END_OF_SECONDS = 10**9, 4 * 10**9
# As seconds this is 1973. As for a file, input needs a unit from here on, even if it counts from a replay's start.
FIRST_DOUBTFUL = 10**8
# As milliseconds these are the years from 1973 to 5138. Beside them, a smaller or larger number has another unit.
FIRST_MILLIS, END_OF_MILLIS = 10**11, 10**14
EXCEL_DAYS_UNTIL_1970 = 25_569
SECONDS_IN_A_DAY = 86_400

_YEAR, _MONTH, _DAY, _HOUR = "(19|20)[0-9]{2}", "(0[1-9]|1[0-2])", "(0[1-9]|[12][0-9]|3[01])", "([01][0-9]|2[0-3])"
_EITHER_ORDER = f"({_DAY}{_MONTH}|{_MONTH}{_DAY})"
DATE = re.compile(f"{_YEAR}{_MONTH}{_DAY}({_HOUR}([0-5][0-9]){{0,2}})?")
OTHER_DATE = re.compile(f"{_EITHER_ORDER}((199|20[0-6])[0-9]|[0-9]{{2}})|[0-9]{{2}}{_MONTH}{_DAY}")
UNIT_NAMES: dict[TimeUnit, str] = {
    "s": "seconds|s|secs?",
    "ms": "milliseconds|ms|msecs?|millis",
    "us": "microseconds|us|usecs?|micros",
    "ns": "nanoseconds|ns|nsecs?|nanos",
}


def checked(unit: TimeUnit | None) -> TimeUnit | None:
    if unit is not None and unit not in NANOSECONDS:
        raise ValueError(f"time_unit must be one of {list(NANOSECONDS)}")
    return unit


def unit_in(name: object) -> TimeUnit | None:
    """Returns the unit that a column's name gives, as time_ms does."""
    start = r"(?i)(?!.*(time|stamp|epoch)s\W*$)(.*([^a-z]|time|stamp|epoch|unix)|ts)?"
    return next((unit for unit, words in UNIT_NAMES.items() if re.fullmatch(rf"{start}({words})\W*", str(name))), None)


def require_millis(
    numbers: Sequence[float], where: str, remedy: str, is_column: bool = False, seconds_from: int = FIRST_DOUBTFUL
) -> None:
    """Raises if most of the numbers look like another unit, or like dates. A table has more ways to write those."""
    readings: dict[str, Callable[[float], object]] = {
        "a date": lambda number: DATE.fullmatch(str(int(number))),
        "seconds": lambda number: seconds_from <= number < END_OF_SECONDS,
        "microseconds or nanoseconds": lambda number: number >= END_OF_MILLIS,
    }
    if is_column:
        readings["a date in digits"] = lambda number: OTHER_DATE.fullmatch(str(int(number)))
        readings["a spreadsheet's date"] = _is_spreadsheet_date
    telling = [number for number in numbers[:ROWS_SAMPLED] if number and not _is_recent_millis(number)]
    for reading, fits in readings.items():
        fitting = [number for number in telling if fits(number)]
        if 2 * len(fitting) > sum(map(bool, numbers[:ROWS_SAMPLED])):
            raise ValueError(
                f"{fitting[0]} {where} looks like {reading}, and not like milliseconds since 1970. {remedy}"
            )


def are_dated(millis: Sequence[float]) -> bool:
    """Tells whether at least half of the times are real dates, and do not count from a replay's start."""
    first = [number for number in millis[:ROWS_SAMPLED] if number]
    return 2 * sum(map(_is_recent_millis, first)) >= len(first) > 0


def refuse_stray_unit(millis: Sequence[float], where: str) -> None:
    """Raises for a time that is a thousand times too small beside real dates, and so would lie in January 1970."""
    if are_dated(millis):
        for stray in (number for number in millis if FIRST_DOUBTFUL <= number < END_OF_SECONDS):
            raise ValueError(f"A time {where} has another unit than most: it would be {stray} ms after 1970")


def _is_recent_millis(number: float) -> bool:
    return FIRST_SECONDS * 1_000 <= number < END_OF_SECONDS * 1_000


def _is_spreadsheet_date(number: float) -> bool:
    return FIRST_SECONDS <= (number - EXCEL_DAYS_UNTIL_1970) * SECONDS_IN_A_DAY < time.time() + 365 * SECONDS_IN_A_DAY
