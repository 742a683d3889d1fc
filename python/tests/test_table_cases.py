"""A frame gives what the same table gives as a file. The cases' own file explains them, and Java reads it too."""

import csv
import io
import re
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from datetime import date, datetime
from typing import Any
from urllib.request import urlopen

import pandas as pd
import pytest
from clusters import ROOT, cluster_in

from windlass import Client

TEXT = (ROOT / "files/src/test/resources/table-cases.txt").read_text(encoding="utf-8")
CASES = [block.splitlines() for block in TEXT.split("\n\n") if block.startswith("case ")]
WORDS = "case|link|prefix|allow|unit|gives|refuses|stops|asks|tags"
NOON, NOON_MS = "2024-03-01T12:00:00Z", "1709294400000"


@pytest.fixture(scope="module")
def url(tmp_path_factory: pytest.TempPathFactory) -> Iterator[str]:
    """All links go to the window 0, which stays open."""
    options = "--clock", "manual", "--window", "36500d", "--keep", "36500d"
    with cluster_in(tmp_path_factory.mktemp("tables"), 1, *options) as cluster:
        yield cluster.urls[0]


def stored_links(url: str) -> Counter[str]:
    with urlopen(f"{url}/v1/accepted-links?window=0") as reply:
        return Counter("|".join(row) for row in list(csv.reader(io.TextIOWrapper(reply, "utf-8")))[1:])


def moment_of(text: str) -> date:
    return datetime.fromisoformat(text.replace("Z", "+00:00")) if "T" in text else date.fromisoformat(text)


def frame_of(rows: list[str], dtype_backend: Any) -> pd.DataFrame:
    """Gives the columns the types that pandas finds, and takes only an empty cell for a missing value."""
    text = re.sub(r"(?m)(?<=,)T(?=,|$)", NOON, "\n".join(rows))
    options = {"dtype_backend": dtype_backend} if dtype_backend else {}
    frame: pd.DataFrame = pd.read_csv(io.StringIO(text), keep_default_na=False, na_values=[""], **options)
    for name in frame.columns:
        with suppress(TypeError, ValueError):
            if not pd.api.types.is_numeric_dtype(frame[name]):
                frame[name] = [None if pd.isna(value) else moment_of(value) for value in frame[name]]
    return frame


@pytest.mark.parametrize("dtype_backend", [None, "pyarrow"])
@pytest.mark.parametrize("lines", CASES, ids=lambda lines: lines[0].removeprefix("case "))
def test_a_frame_gives_what_its_file_gives(url: str, lines: list[str], dtype_backend: str | None) -> None:
    def said(word: str) -> list[str]:
        return [line.removeprefix(word + " ") for line in lines if line.startswith(word + " ")]

    frame = frame_of([line for line in lines if not re.match(f"({WORDS}) ", line)], dtype_backend)
    options: dict[str, Any] = {
        "links": [tuple(link.split(",")) for link in said("link")] or None,
        "time": next(name for name in frame.columns if name.startswith("time")),
        "prefixes": dict(prefix.split("=") for prefix in said("prefix")),
        "allow_ids": said("allow"),
        "time_unit": next(iter(said("unit")), None),
    }
    before = stored_links(url)
    with Client(url) as client, client.writer() as writer:
        if causes := said("stops") + said("asks"):
            with pytest.raises(ValueError, match=re.escape(causes[0])):
                writer.send_frame(frame, **options)
            assert stored_links(url) == before
        else:
            assert len(writer.send_frame(frame, **options).rejected) == sum(map(int, said("refuses")))
            assert stored_links(url) - before == Counter(said("gives")[0].replace("|T|", f"|{NOON_MS}|").split())
