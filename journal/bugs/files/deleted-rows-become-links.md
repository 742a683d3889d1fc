# Deleted rows became links

**Found by** the tester of clients (a model).

**How it showed.** In a part without its header, `is_deleted` became the kind, and 100 rings were one. `--op voided` over `true` and `false` had no effect.

**Cause.** Only a name told how a column marks a deletion, and any other column was searched for words such as `delete`.

**Fix.** Such a part stops the command until `--op` is given. `DeletedRows` goes by the values where the name does not tell, and stops at numbers that could mean anything.

**Tests.** `SeveralFilesTest.aColumnOfAnyNameCanMarkDeletions` and `stopUntilAnOptionSettlesIt`.
