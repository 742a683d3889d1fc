"""Finds the ids of a frame that are almost surely accidents, by the rules for a file (docs/files.md, Doubtful ids).

The cluster refuses most of them by itself, unless it was told to allow them. But it sees an id only with its prefix.
"""

import re
from collections import Counter
from collections.abc import Collection, Sequence
from typing import TypeAlias

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from ._columns import Array, as_text, column_of, ids_in, plain, prefixed
from ._units import ROWS_SAMPLED
from ._values import Id, id_texts

AllowedIds: TypeAlias = Collection[Id] | bool

# These patterns are for pyarrow, which has the syntax of RE2.
_WRAPPING = r"""[-<>()\[\]{}"'\x{2013}\x{2014}?._*\p{Z}\p{Cc}\p{Cf}]*"""
_WORDS = (
    r"|null|nil|none|nan|na|n/a|n\.a|\\\\?n|inf|infinity|undefined|unknown|redacted|masked|missing|blank|empty"
    "|not set|not available|object object|true|false|total|grand total|debezium_unavailable_value"
)
PLACEHOLDER = (
    rf"(^|:)({_WRAPPING}((?i:{_WORDS})|NaT){_WRAPPING}|#[A-Z/0]+[!?]|#N/A|0\.0\.0\.0|0{{8}}(-0{{4}}){{3}}-0{{12}})$"
    r"|^(0x)?0[-0:]{11,}$|^[\r\n]"
)
_GROUPED = r"[1-9][0-9]{0,2}((,[0-9]{2})*,[0-9]{3}|([,.'\x{2019}\t\p{Zs}][0-9]{3})+)"
_WITH_EXPONENT = r"[0-9]([.,][0-9]+)?[eE]\+[0-9]+|[0-9]\.[0-9]+[eE][0-9]+"
REFORMATTED = (
    rf"(^|:)(-?(\p{{Sc}}\p{{Zs}}?)?({_GROUPED}([.,]0+)?|[0-9]+[.,]0+)(\p{{Zs}}?\p{{Sc}})?|-?({_WITH_EXPONENT})"
    rf"|[\x{{ff10}}-\x{{ff19}}]+|\p{{L}}[-_#|\p{{L}}]*([0-9]{{3,}}\.0|{_WITH_EXPONENT}))$"
)
ADDRESS_OR_TIME = r"(^|:)[0-9]{1,3}(\.([01][0-9]{2}|2[0-4][0-9]|25[0-5])){3}$|[0-9]:[0-5][0-9]:[0-6][0-9][.,][0-9]+$"

IN_BRACKETS = re.compile(r"""(?s)\[\s*(['"].*|[-0-9\s]+|[^\]]*,.*)\]|\{(?!\s*("[^"]*"|'[^']*')\s*:)([^}]*,.*|'.*')\}""")
NAME_OF_A_LIST = re.compile(".*(ids|list|devices|cards|emails|phones|ips|accounts|users|addresses)")
LONGEST_ID = 128
SENTINEL = re.compile("-1|-9+|0+")
MANY_ROWS = 5


class IdColumn:
    """A frame's column of ids. It raises if they are written so that many may be wrong."""

    def __init__(self, frame: pd.DataFrame, name: str, prefix: str, allowed: AllowedIds) -> None:
        self.name = name
        self.bare = ids_in(column_of(frame, name))
        self.ids = prefixed(self.bare, prefix)
        self._allowed = allowed if isinstance(allowed, bool) else set(id_texts(allowed))
        self.is_placeholder: NDArray[np.bool_] = np.zeros(len(frame), bool)
        """Where the prefix hides an id that the cluster would refuse."""
        if allowed is True or self.bare.type == pa.int64():
            return
        # Most ids are cleared by a simple pattern, since the others take milliseconds to compile.
        odd = _matching(self.bare, "[^-0-9A-Za-z:_]")
        for text in self._not_allowed(_matching(_matching(odd, REFORMATTED), ADDRESS_OR_TIME, must=False)):
            raise self._refusal(text, "is a number that was reformatted. Read the ids as text")
        for text in self._not_allowed(_matching(odd, r"^[\[{]")):
            self._refuse_list(text, IN_BRACKETS.fullmatch(text))
        first = set(self.first_ids())
        for text in _matching(odd[:ROWS_SAMPLED], "[,;|]").to_pylist():
            is_named_as_list = NAME_OF_A_LIST.fullmatch(plain(name)) is not None
            self._refuse_list(text, text in first and _is_bare_list(text, is_named_as_list, first))
        if prefix:
            placeholders = self._not_allowed(_matching(_matching(self.bare, r"[^1-9]$|^[\r\n]"), PLACEHOLDER))
            hidden = _matching(prefixed(pa.array(placeholders, pa.large_string()), prefix), PLACEHOLDER, must=False)
            if len(hidden):
                self.is_placeholder = np.asarray(pc.is_in(self.ids, hidden))

    def first_ids(self) -> list[str]:
        return list(as_text(self.bare[:ROWS_SAMPLED]).drop_null().to_pylist())

    def allows(self, text: str) -> bool:
        return self._allowed if isinstance(self._allowed, bool) else text in self._allowed

    def refusal_at(self, row: int) -> str:
        return str(self._refusal(self.bare[row].as_py(), "is a placeholder"))

    def _not_allowed(self, texts: Array) -> list[str]:
        return [text for text in texts.unique().to_pylist() if not self.allows(text)]

    def _refuse_list(self, text: str, is_list: object) -> None:
        if is_list and not self.allows(text):
            raise self._refusal(text, "looks like a list of ids. Give each a row, as DataFrame.explode does")

    def _refusal(self, text: str, problem: str) -> ValueError:
        advice = "If it is an account, add it to allow_ids"
        return ValueError(f"{text[:LONGEST_ID]!r} in the column {self.name!r} {problem}. {advice}")


def refuse_sentinels(columns: Sequence[IdColumn]) -> None:
    """Raises if a number that often means "none" is in many rows of one kind of id, and is unlike the other ids."""
    counts = Counter(text for column in columns for text in column.first_ids())
    many = max(MANY_ROWS, min(len(columns[0].bare), ROWS_SAMPLED) // 100)
    for text, count in counts.items():
        if count >= many and SENTINEL.fullmatch(text) and not columns[0].allows(text):
            neighbour = re.compile("-[0-9]+" if text.startswith("-") else "0*[0-9]{1,4}")
            if not any(other != text and neighbour.fullmatch(other) for other in counts):
                holder = next(column for column in columns if text in column.first_ids())
                raise holder._refusal(text, f"is in {count} rows, and may stand for a missing id. Replace it with None")


def _is_bare_list(text: str, is_named_as_list: bool, column: Collection[str]) -> bool:
    """A key such as eu7|4711 looks the same, but none of its parts is a whole id elsewhere in the column."""
    items = [item.strip() for item in re.split("[,;|]", text.rstrip(",;|"))]
    return (
        len(items) > 1
        and all(re.fullmatch(r"(?=.*[0-9@])\S{2,}", item) for item in items)
        and (is_named_as_list or any(item in column for item in items))
    )


def _matching(texts: Array, pattern: str, must: bool = True) -> Array:
    """Returns the texts that have a match, or else those that have none."""
    return texts.filter(pc.equal(pc.match_substring_regex(texts, pattern), must)) if len(texts) else texts
