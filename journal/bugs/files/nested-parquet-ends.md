# Nested ends left two other columns to be the accounts

**Found by.** The tester of files and everyday use (a model).

**How it showed.** A Parquet file with `payment, from{id}, to{id}, currency` was read as `payment` to `currency`: one ring, with exit status 0.

**Cause.** Nested columns were hidden before the columns were chosen, so the rest were the only two.

**Fix.** Nested columns take part in the choice, with no values, and the command stops if one is chosen as an account. They are numbered after the others, so `--src 2` means what it did. A currency is also no longer proposed as an account.

**Test.** `ParquetTest.nestedEndsLeaveNoOtherColumnsToBeTakenForTheAccounts`.

**Cost.** A file with two plain columns of unknown names and a nested one needs `--src` and `--dst`.
