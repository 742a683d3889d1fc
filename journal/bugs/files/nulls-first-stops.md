# An export with its nulls first stopped the command

**Found by.** The tester of files and everyday use (a model).

**How it showed.** 200,000 rows sorted by `dst`, of which the first 20,000 had none, stopped with "none of its first rows is valid".

**Cause.** Any 100 refusals before the first link were taken as proof of a misreading.

**Fix.** It takes 100 different refusals. Repeats of one are reported as a range of lines, so they cost no output. A single file with no valid row still stops, at its end.

**Test.** `LinkFileTest.anExportWithItsNullsFirstIsReadToItsEnd`.

**Cost.** A file whose rows are all refused in the same words is read to its end.
