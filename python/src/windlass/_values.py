"""Turns single ids and times into what the cluster takes."""

import operator
from collections.abc import Iterable
from datetime import datetime, timedelta, timezone
from typing import SupportsIndex, TypeAlias

Id: TypeAlias = str | SupportsIndex
"""A text or an integer. 7 and "7" are one account, and "007" is another."""

Time: TypeAlias = SupportsIndex | datetime
"""Milliseconds since 1970, or a datetime with a time zone."""

EPOCH = datetime(1970, 1, 1, tzinfo=timezone.utc)
MILLISECOND = timedelta(milliseconds=1)


def id_text(account: Id) -> str:
    if isinstance(account, str):
        return account
    if isinstance(account, bool) or not hasattr(account, "__index__"):
        raise TypeError(f"An id must be a text or an integer, not {account!r}")
    return str(operator.index(account))


def id_texts(accounts: Iterable[Id]) -> list[str]:
    # Each of these can be iterated too, and would give letters, bytes or the names of columns.
    if isinstance(accounts, (str, bytes)) or hasattr(accounts, "columns"):
        raise TypeError(f"Give a list or a column of ids, not a {type(accounts).__name__}")
    return [id_text(account) for account in accounts]


def millis(time: Time) -> int:
    if isinstance(time, datetime):
        if time.tzinfo is None:
            raise ValueError(f"The time {time} has no zone. For the present, use datetime.now(timezone.utc)")
        return (time - EPOCH) // MILLISECOND
    if isinstance(time, bool) or not hasattr(time, "__index__"):
        raise TypeError(f"A time must be a datetime, or whole milliseconds since 1970, not {time!r}")
    return operator.index(time)
