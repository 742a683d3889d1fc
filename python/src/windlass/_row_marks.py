"""Reads the columns of a frame which say that a row is no link, by the rules for a file.

docs/files.md has them under "Deletions" and "Pairs that are no match".
"""

import re
from collections.abc import Callable, Collection, Hashable, Iterator, Mapping
from decimal import Decimal
from typing import Any

import numpy as np
import pandas as pd
from numpy.typing import NDArray

from ._columns import plain
from ._units import ROWS_SAMPLED

_WORDS = "(gap_)?deleted?|removed?|update_(preimage|before)"
# What the name of a column must be, in lower case, and the values with which it then marks a deletion. A name's
# punctuation is dropped, except for underscores and a dollar sign at its start.
DELETIONS = [
    (r"__\$_*operation", "[13](\\.0)?"),
    (
        r"[_$]*(op|(operation|op|change|mod)type|(change|cdc|syschange|header|hoodie)?operation|rowkind|cdcop"
        "|metadataaction)",
        f"{_WORDS}|d|-d|-u|-",
    ),
    (r"[_$]*headerchangeoper", "d|b"),
    (r"[_$]*mzdiff|_[_$]*sign", r"-[1-9][0-9]*(\.0)?"),
    (r"[_$]*(type|action|event(name|type)?)", _WORDS),
    (r"[_$]*((is)?deleted|deleted?flag)|_.*deleted", r"true|t|yes|y|1|1\.0|\x01|(0x)?01"),
    (r"[_$]*deleted(at|on)|_.*deletedat", "(?!0001-|1970-01-01|1900-01-01|9999-).*[1-9].*"),
]

_JUDGE = "(is|are|isa|aretwo|clerical|manual|human|true|gold|final|predicted|pred|review|reviewed)*"
_SAMENESS = (
    "(match|matched|matches|same(entity|person|user|customer|account|as|cluster)?|link|linked|related|connected)"
)
_MEASURE = "(score|prob|proba|probability|confidence|similarity|sim|likelihood)"
_RULING = "(label|flag|status|result|decision|verdict|outcome|class|type|prediction|judgement|judgment)"
ABOUT_SAMENESS = re.compile(f"{_JUDGE}{_SAMENESS}({_RULING}|{_MEASURE}|weight)?|groundtruth")
ABOUT_A_LINK = re.compile("link(type|weight|score|class|label)?")
ABOUT_RECORDS = re.compile(
    f"{_JUDGE}((dup|dupe|duplicate|duplicated|equal){_RULING}?|{_MEASURE}|label|class|prediction|decision|verdict|y"
    "|target)|gold|truth"
)
ANY_RULING = re.compile(f"{_JUDGE}({_RULING}|kind|relation|relationship|review|resolution)")
OF_A_RECORD = re.compile(
    r"(?i)(l|r|left|right)(table)?_?id|.*(_[lr]|_?(left|right))|(left|right)_.*|(\w*id|record|rec)_?[12ab]"
)
NEGATED = re.compile("(?i)(no|non|not|un|mis|false)[-_ ]?(a |the )?(match|same|dup|link|related).*|different|distinct")
NO = re.compile(r"(?i)false|f|no|n|neg|negative|reject|rejected|false[-_ ]?positive|\x00|0x00")
ADVICE = "If it means something else, drop that column"


def deletions(frame: pd.DataFrame) -> dict[int, str]:
    """Returns why each row that a feed of changes marks as deleted is refused, by the row's position."""
    refusals: dict[int, str] = {}
    for name, column in _columns_of(frame):
        spelled = re.findall(r"^_[_$]*|", str(name))[0] + plain(name)
        values = next((values for names, values in DELETIONS if re.fullmatch(names, spelled)), None)
        # A nested column of a common name, such as event, is most likely about something else.
        if values and values != _WORDS:
            _refuse_nested(name, column)
        for row, text in _rows_where(column, re.compile(values, re.IGNORECASE).fullmatch) if values else ():
            refusals.setdefault(row, f"{name} is {text!r}, a deletion, but input can only be added. {ADVICE}")
    return refusals


def refuse_non_matches(frame: pd.DataFrame, ends: Collection[str], time: str, counts: NDArray[np.bool_]) -> None:
    """Raises if a row that `counts` says that its two records are not the same. As a link it would join them."""
    compares_records = len(ends) == 2 and all(OF_A_RECORD.fullmatch(str(end)) for end in ends)
    for name, column in _columns_of(frame):
        word = plain(name)
        is_about_a_link = ABOUT_A_LINK.fullmatch(word)
        if name in ends or name == time:
            continue
        if (ABOUT_SAMENESS.fullmatch(word) and not is_about_a_link) or (
            compares_records and ABOUT_RECORDS.fullmatch(word)
        ):
            _refuse_nested(name, column)
            says_no = _verdict_in(word, column)
        elif (is_about_a_link or ANY_RULING.fullmatch(word)) and not pd.api.types.is_numeric_dtype(column):
            says_no = NEGATED.fullmatch
        else:
            continue
        for row, text in _rows_where(column, says_no):
            if counts[row]:
                raise ValueError(
                    f"The column {name!r} has {text!r} at position {row}, which may say that its two accounts are no "
                    "match. Send only the rows that are links, without that column"
                )


def _columns_of(frame: pd.DataFrame) -> Iterator[tuple[Hashable, "pd.Series[Any]"]]:
    """Also yields the named levels of the index, which would be columns in the frame's file."""
    yield from frame.items()
    for level, name in enumerate(frame.index.names):
        if name is not None:
            yield name, pd.Series(frame.index.get_level_values(level))


def _refuse_nested(name: Hashable, column: "pd.Series[Any]") -> None:
    """Raises if a column of marks has lists or objects, which would pass for rows without a mark."""
    if column.dtype.kind not in "OV" or isinstance(column.dtype, pd.StringDtype):
        return
    if any(issubclass(kind, (Mapping, list, tuple, set, np.ndarray)) for kind in set(map(type, column))):
        raise ValueError(
            f"The column {name!r} is nested, so it cannot be read which rows it rules out as links. "
            f"Give it one plain value in each row. {ADVICE}"
        )


def _text_of(value: object) -> str:
    """Spells a value as a file would have it. A single byte 0 or 1 is a column of the type BIT."""
    if isinstance(value, (bytes, bytearray, memoryview)):
        data = bytes(value)
        return str(data[0]) if data in (b"\0", b"\1") else data.decode(errors="replace")
    if isinstance(value, Decimal) and value.is_finite():
        return format(value.normalize(), "f")
    return str(value)


def _verdict_in(name: str, column: "pd.Series[Any]") -> Callable[[str], object]:
    """A weight is the logarithm of the odds. Any other number is a flag, a fraction or a percentage."""
    first = (_number_in(_text_of(value)) for value in column.iloc[:ROWS_SAMPLED])
    is_percentage = re.fullmatch(f".*{_MEASURE}", name) and any(number > 1 for number in first)
    half = 0 if name.endswith("weight") else 50 if is_percentage else 0.5
    return lambda text: _number_in(text) < half or NO.fullmatch(text) or NEGATED.fullmatch(text)


def _number_in(text: str) -> float:
    try:
        return float(text.replace(",", "."))
    except ValueError:
        return np.nan


def _rows_where(column: "pd.Series[Any]", holds: Callable[[str], object]) -> Iterator[tuple[int, str]]:
    """Yields the positions and texts of the values for which something holds. Each distinct value is judged once."""
    if isinstance(column.dtype, pd.DatetimeTZDtype):
        column = column.dt.tz_convert(None)
    elif column.dtype.kind == "O" and not isinstance(column.dtype, (pd.StringDtype, pd.CategoricalDtype)):
        # Lists and the like cannot be compared as they are.
        column = column.map(_text_of, na_action="ignore")
    codes, values = pd.factorize(column)
    texts = [_text_of(value).strip() for value in values]
    for row in np.flatnonzero(np.isin(codes, [code for code, text in enumerate(texts) if holds(text)])):
        yield int(row), texts[codes[row]]
