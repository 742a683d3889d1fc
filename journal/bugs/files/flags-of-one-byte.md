# Files linked rows whose flag was one byte

**Found by** a tester (a model) of [the fix for odd marks in Python](../client/python-old-seconds-and-odd-marks.md).

**How it showed.** A Parquet file had the byte 1 in `is_deleted`, or 0 in `is_match`, as MySQL's `BIT(1)` is exported. Those rows became links, although Python refused the same table.

**Cause.** The byte was compared with the digit. In a column of fixed length it was spelled `01`, which was no mark either.

**Fix.** Flags and verdicts know the raw byte, and its spellings in hexadecimal. So text, HTTP and Kafka know that mark of deletion too. Reading every such byte of a Parquet file as a digit was rejected, since it would have changed ids that are already stored.

**Tests.** `UnreadValuesTest.aFlagInParquetMayBeOneByte` and `soMayAFlagInText`, and `test_a_flag_may_be_one_byte_in_text` in Python. They failed before.

**Cost.** None.
