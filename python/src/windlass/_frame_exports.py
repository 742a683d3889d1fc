"""Reads exports into data frames, with every id as text."""

from collections.abc import Mapping

import pandas as pd
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet

from ._columns import Array
from ._exports import NUMBER_COLUMNS, Download, Export
from ._transport import Transport, new_key

TEXT_COLUMNS = {"account", "label", "old_label", "src", "dst", "kind"}
MOST_SHARES_AT_ONCE = 8


def frame_of(table: Array) -> pd.DataFrame:
    text = pd.StringDtype("pyarrow")
    frame: pd.DataFrame = table.to_pandas(types_mapper={pa.string(): text, pa.large_string(): text}.get)
    return frame


def csv_export(transport: Transport, export: Export, window: int, query: Mapping[str, object]) -> pd.DataFrame:
    download = Download(export, window, query)
    types = {name: pa.string() for name in TEXT_COLUMNS} | {name: pa.int64() for name in NUMBER_COLUMNS}
    # Left to itself, the reader would make a number of 007 and a missing value of NA.
    conversion = pyarrow.csv.ConvertOptions(
        column_types=types, null_values=[""], strings_can_be_null=export == "splits"
    )
    table = pyarrow.csv.read_csv(
        pa.BufferReader(transport.exchange(download.call, download.read_whole)),
        parse_options=pyarrow.csv.ParseOptions(newlines_in_values=True),
        convert_options=conversion,
    )
    return frame_of(table)


def labels(transport: Transport, window: int) -> pd.DataFrame:
    """Reads a share for each node, as Parquet, which also has each ring's size and tags."""
    shares = len(transport.status()["nodes"])
    mark = new_key()
    downloads = [
        Download("labels", window, {"format": "parquet", "part": share, "of": shares}, mark) for share in range(shares)
    ]
    files = transport.each((download.call for download in downloads), downloads[0].read_whole, MOST_SHARES_AT_ONCE)
    return frame_of(pa.concat_tables([pyarrow.parquet.ParquetFile(pa.BufferReader(file)).read() for file in files]))
