# Parquet, and several files as one stream

**Problem.** A backfill from two files, one after the other, had 327,670 of the second's 333,445 links refused, because the first had closed
their windows. And a fraud team's tables are Parquet, which had to be converted first.

## Several files

| Option | Result |
|---|---|
| Merge the files as they are read | Needs each to be sorted, and files from a warehouse rarely are. |
| Join them into one text | One header for all, so no mix of formats or of orders of columns. |
| Feed the one external sort from each in turn (kept) | No new mechanism. Nothing is sent until all have been read, as before. |

A batch's key is a hash of all links in their order, so `ingest b a` after an interrupted `ingest a b` would have counted links twice. Files
are therefore read in the order of their names. One file gives the same keys as in earlier releases.

The check for two kinds of id compares ranges, and would have missed user 100 in one file and card 100 in another. Ranges are now kept by the
column's name across files.

## The library

| Option | Result |
|---|---|
| Apache's parquet-java | Needs Hadoop's classes at run time. Not tried. |
| parquet-floor, which wraps that | Not tried. |
| Hardwood 1.0.1 | Reads only. |
| Hardwood 1.1.0.Beta3 (kept) | One jar of 1.3 MB, in 135 MB of libraries. The codecs were there already, for Kafka. A node uses none of it until it exports Parquet. |

It was the newest version to be had, and is a beta. So the samples that the tests read come from pyarrow and DuckDB, and both of those read
back an export of 2 million labels, with the same rows as the CSV. Only `server/parquet` knows the library.

## Values as text

Typed values could have gone straight into links. But then the choice of columns, placeholders, floats as ids and units of time would each
have had a second implementation. So every value is spelled as a CSV export would spell it. I expected that to be the bottleneck. It was 11% of
the command's samples on 10 million rows of two integers and a timestamp, and it runs on all cores.

## Timings

`windlass components` on four cores of a busy machine, one run each. Each pair gave the same output.

| Input | CSV | Parquet |
|---|---|---|
| 1,000 rows | 1.1 s | 1.2 s |
| 10 million rows of integers and timestamps | 17.5 s (53 s of CPU) | 11.7 s (39 s) |
| 4 million rows of text ids, with two unused columns | 21.3 s (62 s) | 15.5 s (48 s) |

One node exported 2 million labels in 0.18 to 0.57 s as CSV (18.9 MB), and in 0.41 to 0.58 s as Parquet (8.3 MB), in three runs.

The worst gap was the number of files. The same 10 million rows in 1,000 CSV files took 29 and 37 s, since working out each file's layout cost over 12 ms:
a pattern was compiled for every value, and the slow parser tried every date of the sample. With those mended, and a vote that stops once it is decided, they take 19 and 21 s.
A thousand small Parquet files went from 12 and 14 s to 6.3 s.
