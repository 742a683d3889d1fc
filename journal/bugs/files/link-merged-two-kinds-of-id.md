# `--link` merged customer 7 with address 7

**Found by** the tester of tables (a model).

**How it showed.** Thirty unrelated customers formed one ring, through addresses that were numbered from 1. Without `--link` the same file stopped.

**Cause.** With `--link`, a column was a kind of its own only if its name was on a short list of things. An unknown name was taken for an account.

**Fix.** The list is the other way round. A column is a kind of its own, unless it is one of a pair such as `user1` and `user2`, or is named for a part in the link, such as `payee`. An unknown name now costs a question, and not a wrong ring.

**Test.** `SeveralLinksTest.columnsThatAreNotPlainlyOneKind…`, which failed before.

**Cost.** Columns such as `home_address` and `ship_address`, whose ids rightly overlap, need the same `--id-prefix`, which may be empty.
