# Two stray quotes hid the rows between them

**Found by** the second tester of clients (a model).

**How it showed.** Rows 100 and 900 of a CSV batch had the unescaped id `"bud`. The reply was a 200, and 800 rows were neither stored nor listed.

**Cause.** `CsvLinks` read all between the quotes as one field, and rejected that one link.

**Fix.** An invalid row that spans lines makes the batch a 400, which names both lines. One row is exempt, since it cannot hide another: it has three or four fields, nothing after a closing quote,
and no comma in its lines. Two rows have four commas between them, and one row has room for three.

**What did not do.** The report took text after the closing quote for the sign. `"tv` in one row and `55"` in another have none.

**What is left.** Two quotes that pair up within 128 bytes, in one column, are valid RFC 4180 for one link whose id has a line end. HTTP takes such ids, so that batch has a single reading.

**Tests.** `EncodingTest.strayQuotesThatHideRowsRefuseTheBatch`.
