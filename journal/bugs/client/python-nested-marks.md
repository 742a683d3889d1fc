# Python linked rows whose mark of deletion or verdict was nested

**Found by** a tester (a model) of [the fix for odd marks](python-old-seconds-and-odd-marks.md).

**How it showed.** Rows with `{"boolean": true}` in `is_deleted`, `{"S": "d"}` in `op` or `{"BOOL": false}` in `is_match` became links without a word. As a Parquet file, the same table stopped.

**Cause.** The cell was compared as `str(value)`, which matches no mark.

**Fix.** A frame stops at such a column, as Parquet does, unless its name is a common one such as `event` or `status`. Unwrapping the value, as is done for JSON's deletions, would have let wrappers of unknown shapes pass.

**Test.** `test_a_nested_mark_stops` in `test_columns.py`, which failed before.

**Cost.** Such a frame needs plain values in that column, even if no row is marked.
