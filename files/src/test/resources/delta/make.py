"""Writes the sample table with deltalake 1.5.0. Its log has a checkpoint and two later commits, and has lost its first."""

import datetime
import os
from typing import Any

import pyarrow
from deltalake import DeltaTable, write_deltalake

TABLE = "partitioned"
TIME = datetime.datetime(2024, 3, 1, 9, tzinfo=datetime.timezone.utc)


def links(*rows: tuple[int, int, str | None]) -> Any:
    return pyarrow.Table.from_pylist([{"src": src, "dst": dst, "time": TIME, "kind": kind} for src, dst, kind in rows])


write_deltalake(TABLE, links((1, 2, "card"), (3, 4, "card"), (5, 6, "ip v4"), (7, 8, None)), partition_by=["kind"])
DeltaTable(TABLE).delete("src = 3")
DeltaTable(TABLE).create_checkpoint()
write_deltalake(TABLE, links((9, 10, "device")), mode="append", partition_by=["kind"])
DeltaTable(TABLE).delete("src = 7")
os.remove(f"{TABLE}/_delta_log/{0:020}.json")
