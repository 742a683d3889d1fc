"""Refuses a frame in which one id could be of two kinds, by the rules for a file: card 7 is not customer 7."""

import re
from collections.abc import Iterator, Mapping, Sequence
from itertools import combinations

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from ._columns import Array, as_text, plain
from ._doubts import IdColumn

_SOURCES = "src|source|from|sender|payer|origin|orig|nameorig|debtor"
_TARGETS = "dst|dest|destination|target|tgt|to|receiver|recipient|payee|beneficiary|namedest|creditor"
_NOUN = "(account|acct|user|customer|client|node|vertex|entity|party|address|addr)"
SOURCE = re.compile(f"({_SOURCES}){_NOUN}?(id|name|number|no)?|{_NOUN}(id)?(src|source|from)(id)?")
TARGET = re.compile(f"({_TARGETS}){_NOUN}?(id|name|number|no)?|{_NOUN}(id)?(dst|dest|target|to)(id)?")
PAIR = re.compile(
    r"(.{0,40})[abilux](id|) \1[bcjrvy]\2"
    r"|(.{0,40})([012]|left|src|source|from|startid)(.{0,40}) \3([123]|right|dst|dest|destination|target|to|endid)\5"
)
"""Two names, with a space between them, that differ only in a mark of their side."""
ROLE = re.compile(f"{_SOURCES}|{_TARGETS}|counterparty|friend|follower|followee|referrer|sponsor|inviter|invitee")
PARTY = re.compile("account|acct|user|customer|cust|client|member|person|party|entity|node|vertex")
THING = re.compile("device|card|merchant|email|phone|wallet|cookie|ip")
SCOPE = re.compile(
    "((data ?set|data|source|origin|system|table|file|db|database|schema|namespace|tenant|bank|branch|sort|routing"
    "|issuer|provider|chain|type|kind|class) ?)+(id|name|code|no|number)?"
)
"""Says where an id is from. An id is unique there, but maybe not elsewhere."""


def require_one_kind(
    frame: pd.DataFrame, columns: Sequence[IdColumn], prefixes: Mapping[str, str], counts: NDArray[np.bool_]
) -> None:
    """Raises if columns without a prefix share ids, though their names or other columns say that they are two kinds."""
    twins = {one.name: other.name for one in columns for other in columns if _are_two_sides(one.name, other.name)}
    bare = [column for column in columns if not prefixes.get(column.name)]
    kinds = {each.name: "" if each.name in prefixes else _kind_under(each.name, each.name in twins) for each in bare}
    for one, other in combinations(bare, 2):
        if _differ(kinds[one.name], kinds[other.name]) and _overlap(one.bare.filter(counts), other.bare.filter(counts)):
            raise ValueError(
                f"The columns {one.name!r} and {other.name!r} may be two kinds of id, and they overlap. If they are, "
                "keep them apart with prefixes. If they are one kind, give both the same prefix, which may be empty"
            )

    typed: dict[str, list[pd.DataFrame]] = {}
    for end in (column for column in columns if column.name not in prefixes):
        for topic, name in _type_columns(frame, end.name, twins.get(end.name, "")):
            ids = as_text(end.bare).to_pandas().array
            types = frame[name].astype("string").str.strip().replace("", None).array
            typed.setdefault(topic, []).append(pd.DataFrame({"id": ids, "type": types, "column": name})[counts])
    for parts in typed.values():
        pairs = pd.concat(parts).dropna().drop_duplicates(["id", "type"])
        for text, _, name in pairs[pairs.duplicated("id")].head(1).itertuples(index=False):
            raise ValueError(
                f"The id {text!r} has two types, so the column {name!r} may tell of two kinds of id. If it does, put "
                "each id's type before it. If not, drop that column"
            )


def _are_two_sides(one: str, other: str) -> bool:
    return one != other and any(
        PAIR.fullmatch(f"{src} {dst}") or (SOURCE.fullmatch(src) and TARGET.fullmatch(dst))
        for src, dst in ((plain(one), plain(other)), (plain(other), plain(one)))
    )


def _kind_under(name: str, has_twin: bool) -> str:
    """It is empty for accounts of no stated kind."""
    if has_twin:
        return next(filter(THING.fullmatch, _words_of(name)), "")
    kind = re.sub("(?<=.)(id|no|number)$", "", plain(name))
    return "" if ROLE.fullmatch(kind) else kind


def _differ(kind: str, other: str) -> bool:
    return kind != other and not ("" in (kind, other) and PARTY.fullmatch(kind + other))


def _overlap(ids: Array, others: Array) -> bool:
    """Integers are compared by their ranges, since a later frame may fill the gaps."""
    if ids.type == others.type == pa.int64():
        (least, most), (other_least, other_most) = (pc.min_max(each).as_py().values() for each in (ids, others))
        return None not in (least, other_least) and bool(max(least, other_least) <= min(most, other_most))
    return bool(pc.any(pc.is_in(as_text(ids), as_text(others).drop_null())).as_py())


def _type_columns(frame: pd.DataFrame, end: str, twin: str) -> Iterator[tuple[str, str]]:
    """Yields the topic and the name of each column like from_type beside from_id, or from_bank beside to_bank."""
    stem = plain(end).removesuffix("id")
    owners = {stem, plain(end), re.sub("^(node|vertex|entity|id)", "", stem)} - {""}
    topics_of_twin = {_topic_of(name, twin, end) for name in frame.columns if name != twin}
    for name in (name for name in frame.columns if name not in (end, twin)):
        owner, removed = re.subn("(node|vertex|entity|id)?(type|kind|label)", "", plain(name), count=1)
        if removed and owner in owners:
            yield "type", name
        elif (topic := _topic_of(name, end, twin)) and topic in topics_of_twin and SCOPE.fullmatch(topic):
            yield topic, name


def _topic_of(name: str, end: str, twin: str) -> str:
    """Returns what a name says apart from the side of an end, or nothing if it lacks that side."""
    words = _words_of(name)
    for side in (word for word in _words_of(end) if word not in _words_of(twin)):
        is_of_side = [
            word == side or any(role.fullmatch(word) and role.fullmatch(side) for role in (SOURCE, TARGET))
            for word in words
        ]
        if any(is_of_side):
            del words[words.index(side) if side in words else is_of_side.index(True)]
            return " ".join(words)
    return ""


def _words_of(name: object) -> list[str]:
    words = re.split(r"[\W_]+|(?<=[a-z])(?=[A-Z])|(?<=[^\W\d_])(?=\d)", str(name))
    return [word.lower() for word in words if word]
