# Floats of 16 bits were read as hexadecimal

**Found by** the tester of libraries (a model).

**How it showed.** 0.5 became `0038`, which passed `--where 'match_probability >= 0.9'`.

**Cause.** Parquet stores them as two bytes, and `Values` had no case for the type.

**Fix.** They are spelled as the shortest number that has those bits. Widening to 32 bits would spell 0.9 as 0.89990234, and drop the rows at the limit.

**Test.** `ParquetTest.aFloatOfSixteenBits…`, which failed before.
