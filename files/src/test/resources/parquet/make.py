"""Writes the samples in this folder. They were made with pyarrow 25.0.0 and DuckDB 1.5.1."""
import decimal

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq

MILLIS = [1700000000123, 1700000060000, 1700000120000]
SRC, DST = [1, 2, 3], ["2", "card:é", "007"]


def write(name: str, columns: dict[str, object], **options: object) -> None:
    pq.write_table(pa.table(columns), name + ".parquet", store_schema=False, **options)


def times(unit: str, zone: str | None) -> pa.Array:
    return pa.array(MILLIS, pa.timestamp("ms", zone)).cast(pa.timestamp(unit, zone))


write("snappy", {"src": SRC, "dst": DST, "time": times("us", "UTC")})
write(
    "zstd-nanos",
    {"payer": pa.array(SRC, pa.int32()), "payee": DST, "created_at": times("ns", None)},
    compression="zstd",
    data_page_version="2.0",
    row_group_size=2,
)
write(
    "gzip-int96",
    {"from": SRC, "to": DST, "ts": times("ns", "UTC")},
    compression="gzip",
    use_deprecated_int96_timestamps=True,
)
write(
    "lz4-decimal",
    {
        "tags": [[1], [], [2, 3]],
        "src": pa.array(map(decimal.Decimal, SRC), pa.decimal128(38, 0)),
        "more": [{"dst": 9}] * 3,
        "dst": DST,
        "time": MILLIS,
    },
    compression="lz4",
)
write("brotli", {"src": SRC, "dst": DST, "time": MILLIS}, compression="brotli")
write("empty", {"src": pa.array([], pa.int64()), "dst": pa.array([], pa.string()), "time": pa.array([], pa.int64())})
write(
    "nulls",
    {"src": [1, None, None, 4], "dst": ["2", "3", None, "NULL"], "time": [MILLIS[0], MILLIS[0], None, MILLIS[0]]},
)
write("floats", {"src": [1.0, 2.0], "dst": [2, 3]})
write("unsigned", {"src": pa.array([2**64 - 1], pa.uint64()), "dst": pa.array([2**32 - 1], pa.uint32())})
duckdb.sql(
    """copy (select uuid '123e4567-e89b-12d3-a456-426614174000' as src, 7::decimal(9, 0) as dst, date '2023-11-14' as date,
              time '22:13:20' as time, 'card' as kind) to 'duckdb.parquet'"""
)
ends = [{"id": 1, "bank": "a"}, {"id": 2, "bank": "b"}, {"id": 3, "bank": "a"}]
write("nested-ends", {"payment": ["p1", "p2", "p3"], "from": ends, "to": ends[::-1], "currency": ["EUR"] * 3})
pq.write_table(
    pa.table(
        [SRC, pa.array([decimal.Decimal(10 * n) for n in SRC], pa.decimal128(38, 9)), DST, SRC, SRC],
        names=["", "src", "dst", "n", "n"],
    ),
    "odd-columns.parquet",
    store_schema=False,
)
write(
    "documents",
    {"src": range(100), "dst": range(1, 101), "payload": [str(n) + "x" * 50_000 for n in range(100)]},
    compression="zstd",
)
write("raw-bytes", {"src": ["ann", "bob"], "dst": [bytes.fromhex("00ff10a1"), bytes.fromhex("c3280fa2")]})
write("half-floats", {"src": SRC, "dst": DST, "time": MILLIS, "score": pa.array([0.9, 0.5, 0.95]).cast(pa.float16())})
write("nested-mark", {"src": SRC, "dst": DST, "deleted_at": [None, {"seconds": 1709337600}, None]})
for name, kind in ("bits", pa.binary()), ("fixed-bits", pa.binary(1)):
    deleted, matched = pa.array([b"\0", b"\1", b"\0"], kind), pa.array([b"\1", b"\1", b"\0"], kind)
    write(name, {"src": SRC, "dst": DST, "is_deleted": deleted, "is_match": matched})
