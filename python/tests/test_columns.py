"""Data frames as people really have them give the same links as clean ones, or an error that names the cause."""

import csv
import io
from datetime import date, datetime, timedelta, timezone
from decimal import Decimal
from typing import Any

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

from windlass import Client
from windlass._batches import rows_of
from windlass._columns import times_in
from windlass._frame_links import FrameLinks
from windlass._values import millis_of_all

NOON = datetime(2026, 3, 1, 12, tzinfo=timezone.utc)
NOON_MS = 1_772_366_400_000


def links_of(frame: pd.DataFrame, **options: Any) -> list[tuple[str, ...]]:
    defaults: dict[str, Any] = {"links": None, "time": "time", "prefixes": {}, "time_unit": None, "in_order": False}
    links: list[tuple[str, ...]] = []
    for batch in FrameLinks(frame, **defaults | options).batches():
        if batch.content_type == "text/csv":
            links += map(tuple, list(csv.reader(io.StringIO(batch.body.decode(), newline="")))[1:])
        else:
            links += [(*map(str, link), "") for link in np.frombuffer(batch.body, "<i8").reshape(-1, 3)]
    return links


@pytest.mark.parametrize(
    "dtype", ["Int64", "UInt64", "Int8", "float64", "float32", "Float64", "category", "object", "int64[pyarrow]"]
)
def test_integers_beside_a_missing_id_stay_integers(dtype: Any) -> None:
    frame = pd.DataFrame({"src": pd.Series([7, None, 9], dtype=dtype), "dst": [1, 2, 3], "time": 5})
    assert links_of(frame) == [("7", "1", "5", ""), ("9", "3", "5", "")]


@pytest.mark.parametrize("dtype", [object, str, "string[python]", "category", pd.ArrowDtype(pa.string())])
def test_texts_stay_as_they_are(dtype: Any) -> None:
    ids = ["007", "NA", ' a,"b" ', "Zoë", "", None]
    frame = pd.DataFrame({"src": pd.Series(ids, dtype=dtype), "dst": 1, "time": 5})
    frame = pd.concat([frame[:2], frame[2:]])
    assert [link[0] for link in links_of(frame)] == ids[:4]
    assert [link[0] for link in links_of(frame, prefixes={"src": "x:"})] == [f"x:{id}" for id in ids[:4]]


def test_large_and_mixed_ids_lose_no_digit() -> None:
    src = pd.Series([2**53 + 1, "ann", 2**70, None], dtype=object)
    frame = pd.DataFrame({"src": src, "dst": np.uint64(2**64 - 1), "time": 5})
    assert [link[:2] for link in links_of(frame)] == [(str(id), str(2**64 - 1)) for id in src[:3]]


@pytest.mark.parametrize(
    "ids", [[1.5], [2.0**53], [np.inf], np.array([2**24], "float32"), [True], [b"7"], [["a"]], [NOON], [Decimal("1.0")]]
)
def test_what_is_no_id_is_refused_with_its_column(ids: Any) -> None:
    with pytest.raises((TypeError, ValueError), match="column 'src'"):
        links_of(pd.DataFrame({"src": ids, "dst": 1, "time": 5}))


@pytest.mark.parametrize(
    "times, unit",
    [
        ([NOON_MS], None),
        ([float(NOON_MS)], None),
        (pd.Series([NOON_MS], dtype=object), None),
        ([NOON_MS // 1_000], "s"),
        (np.array([NOON_MS // 1_000], "int32"), "s"),
        ([NOON_MS / 1_000 + 0.0004], "s"),
        ([NOON_MS * 10**6 + 999_999], "ns"),
        ([NOON], None),
        ([NOON.replace(tzinfo=None)], None),
        ([NOON, NOON.astimezone(timezone(timedelta(hours=5)))], None),
        (pd.Series([NOON]).dt.tz_convert("Asia/Tokyo"), None),
        *((np.array(["2026-03-01T12:00"], f"datetime64[{unit}]"), None) for unit in ("s", "ms", "us", "ns")),
    ],
)
def test_every_form_of_a_time_gives_the_same_millisecond(times: Any, unit: str | None) -> None:
    frame = pd.DataFrame({"time": times, "src": 1, "dst": 2})
    assert {link[2] for link in links_of(frame, time_unit=unit)} == {str(NOON_MS)}


def test_a_date_is_its_midnight_in_utc() -> None:
    assert links_of(pd.DataFrame({"time": [date(1970, 1, 2)], "src": 1, "dst": 2}))[0][2] == "86400000"


@pytest.mark.parametrize(
    "times",
    [[NOON_MS // 1_000], [NOON_MS * 1_000], ["2026-03-01"], [NOON, None], [np.inf], np.array([NOON_MS], "float32")],
)
def test_a_doubtful_time_is_refused_with_its_column(times: Any) -> None:
    with pytest.raises((TypeError, ValueError), match="column 'time'"):
        links_of(pd.DataFrame({"time": times, "src": 1, "dst": 2}))


def test_each_row_gives_the_links_whose_ids_it_has() -> None:
    frame = pd.DataFrame({"payer": ["a", "b", "c"], "card": [1, None, None], "ip": ["x", "y", None], "time": [9, 8, 7]})
    rules = [("payer", "card", "card"), ("payer", "ip")]
    by_row = [("a", "card:1", "9", "card"), ("a", "x", "9", ""), ("b", "y", "8", "")]
    assert links_of(frame, links=rules, prefixes={"card": "card:"}) == by_row
    assert links_of(frame, links=rules, prefixes={"card": "card:"}, in_order=True) == [by_row[2], *by_row[:2]]
    with pytest.raises(ValueError, match="crad"):
        links_of(frame, links=rules, prefixes={"crad": "card:"})
    with pytest.raises(TypeError, match="must be a list"):
        links_of(frame, links=("payer", "ip"))


@pytest.mark.parametrize(
    "link", [(1.0, 2, 3), (None, 2, 3), (True, 2, 3), (1, 2, 3.5), (1, 2, datetime(2026, 1, 1)), (1, 2), "abc"]
)
def test_a_doubtful_tuple_is_refused(link: Any) -> None:
    with pytest.raises((TypeError, ValueError)):
        rows_of([link])


@pytest.mark.parametrize("dtype", [object, "category"])
def test_a_date_does_not_cut_the_timestamps_beside_it(dtype: Any) -> None:
    times = pd.Series([date(1970, 1, 2), NOON], dtype=object).astype(dtype)
    assert [link[2] for link in links_of(pd.DataFrame({"time": times, "src": 1, "dst": 2}))] == [
        "86400000",
        str(NOON_MS),
    ]


@pytest.mark.parametrize("number", [NOON_MS // 1_000, NOON_MS * 1_000, 20260301, 202603011200])
@pytest.mark.parametrize("sequence", [list, tuple, iter, np.array, pd.Series, pd.Index])
def test_no_call_takes_another_unit_for_milliseconds(
    number: int, sequence: Any, monkeypatch: pytest.MonkeyPatch
) -> None:
    client = Client()
    monkeypatch.delattr(client._transport, "_pools")
    for call in (
        lambda: client.tag("fraud", ["ann"], sequence([number])),
        lambda: client.lookup(["ann"], before=number),
        lambda: client.retract(seen=(number, number + 1)),
        lambda: rows_of(("ann", "bob", time) for time in sequence([number])),
    ):
        with pytest.raises(ValueError, match="not like milliseconds"):
            call()


@pytest.mark.parametrize("seen", [(900_000_000, NOON), (0, 900_000_000)])
def test_a_retraction_refuses_old_seconds(seen: tuple[Any, Any], monkeypatch: pytest.MonkeyPatch) -> None:
    client = Client()
    monkeypatch.delattr(client._transport, "_pools")
    with pytest.raises(ValueError, match="looks like seconds"):
        client.retract(seen=seen)


def test_a_unit_holds_for_numbers_and_not_for_datetimes() -> None:
    assert [row[2] for row in rows_of([(1, 2, NOON_MS // 1_000), (1, 2, NOON)], "s")] == [NOON_MS] * 2


def test_a_frame_of_another_library_is_named() -> None:
    with pytest.raises(TypeError, match="pyarrow.Table.*to_pandas"):
        links_of(pa.table({"src": [1], "dst": [2], "time": [3]}))


def test_seconds_of_the_1990s_are_refused() -> None:
    with pytest.raises(ValueError, match="seconds"):
        links_of(pd.DataFrame({"time": [900_000_000], "src": 1, "dst": 2}))


@pytest.mark.parametrize("seconds", [100_000_000, 500_000_000, 999_999_999])
def test_old_seconds_need_their_unit_in_tuples_and_tags(seconds: int) -> None:
    with pytest.raises(ValueError, match="seconds"):
        rows_of([(1, 2, seconds)])
    with pytest.raises(ValueError, match="seconds"):
        millis_of_all([seconds], None, is_column=True)
    with pytest.raises(ValueError, match="another unit"):
        rows_of([(1, 2, NOON_MS), (1, 2, NOON_MS), (1, 2, seconds)])
    assert millis_of_all([seconds], "s") == [seconds * 1_000]
    assert millis_of_all([seconds], "ms") == times_in(pd.Series([seconds], name="time_ms"), None).tolist() == [seconds]


@pytest.mark.parametrize("place", ["column", "index", "level"])
@pytest.mark.parametrize(
    ("name", "values", "dtype"),
    [
        ("op", [b"c", b"d"], object),
        ("op", [b"c", b"d"], "category"),
        ("op", [b"c", b"d"], pd.ArrowDtype(pa.binary())),
        ("op", [b"c", b"d"], "S1"),
        ("is_deleted", [b"\0", b"\1"], object),
        ("is_deleted", [False, True], bool),
        ("is_deleted", [Decimal("0.00"), Decimal("1.00")], object),
        ("is_deleted", [Decimal(0), Decimal(1)], pd.ArrowDtype(pa.decimal128(38, 10))),
        ("mz_diff", [Decimal("1.000"), Decimal("-10.000")], object),
    ],
)
def test_a_mark_of_deletion_is_seen_in_any_type_and_place(name: str, values: list[Any], dtype: Any, place: str) -> None:
    frame = pd.DataFrame({"src": ["kept", "gone"], "dst": "bob", "time": NOON, name: pd.Series(values, dtype=dtype)})
    frame = frame if place == "column" else frame.set_index(name, append=place == "level")
    assert [link[0] for link in links_of(frame)] == ["kept"]


@pytest.mark.parametrize("arrow", [False, True])
@pytest.mark.parametrize(
    ("name", "value"),
    [("is_deleted", {"boolean": True}), ("op", {"S": "d"}), ("op", ["d"]), ("is_match", {"BOOL": False})],
)
def test_a_nested_mark_stops(name: str, value: object, arrow: bool) -> None:
    marks = pd.Series([None, value], dtype=pd.ArrowDtype(pa.array([value]).type) if arrow else object)
    with pytest.raises(ValueError, match=f"'{name}' is nested"):
        links_of(pd.DataFrame({"src": "ann", "dst": "bob", "time": NOON, name: marks}))


def test_a_nested_column_of_a_common_name_is_no_mark() -> None:
    frame = pd.DataFrame({"src": "ann", "dst": "bob", "time": NOON, "event": [{"id": 7}], "status": [["open"]]})
    assert len(links_of(frame)) == 1


@pytest.mark.parametrize(("no", "yes"), [("\0", "\1"), ("00", "01"), ("0x00", "0x01")])
def test_a_flag_may_be_one_byte_in_text(no: str, yes: str) -> None:
    frame = pd.DataFrame({"src": ["kept", "gone"], "dst": "bob", "time": NOON})
    assert [link[0] for link in links_of(frame.assign(is_deleted=[no, yes]))] == ["kept"]
    with pytest.raises(ValueError, match="at position 0"):
        links_of(frame.assign(is_match=[no, yes]))


def test_a_verdict_is_seen_in_the_index_and_as_bytes() -> None:
    frame = pd.DataFrame({"src": "ann", "dst": "bob", "time": NOON, "is_match": [b"yes", b"no"]})
    with pytest.raises(ValueError, match="'is_match' has 'no' at position 1"):
        links_of(frame.set_index("is_match"))


@pytest.mark.parametrize(
    ("name", "times", "unit"),
    [
        ("time_ms", [NOON_MS // 1000] * 3, None),
        ("time", [NOON_MS * 1000, NOON_MS * 1000, NOON_MS], "us"),
        ("time", [NOON_MS, NOON_MS // 1000], None),
    ],
)
def test_seconds_pass_for_milliseconds_under_no_name_and_in_no_share(name: str, times: list[int], unit: Any) -> None:
    with pytest.raises(ValueError, match="unit"):
        times_in(pd.Series(times, name=name), unit)


def test_seconds_beside_milliseconds_are_refused_in_any_call() -> None:
    with pytest.raises(ValueError, match="another unit"):
        millis_of_all([NOON_MS, NOON_MS, NOON_MS // 1000], None)
