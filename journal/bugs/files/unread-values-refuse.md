# Files were refused for values that are not read

**Found by.** The tester of files and everyday use (a model).

**How it showed.** A Parquet column with an empty or repeated name, whole ids in `DECIMAL(38,9)`, and half an emoji or U+2028 in an unread JSON field each refused the file or the row.

**Cause.** Parquet's columns were asked for by name, and all together. Decimals kept the zeros of their scale. Every JSON field was checked for surrogates, and a pattern's dot stopped at U+2028.

**Fix.** Columns are read by number and sampled one at a time, and one that fails has no sample. Decimals lose their trailing zeros. Half a surrogate pair becomes U+FFFD, which refuses a row only in a field that is read.

**Test.** `ParquetTest.columnsThatAreNotReadMayHaveAnyNameAndWholeDecimalsAreIntegers`, `LinkFileTest.aJsonFieldThatIsNotReadMayHoldAnyCharacters`.

**Cost.** Decimal ids that were read with `--literal-ids` as `11.000000000` are now `11`. Parquet text of a fixed length is no longer hexadecimal.
