# Any `--id-prefix` turned off the check of types in all files

**Found by** the tester of clients (a model).

**How it showed.** With a prefix for a column of another file, customer 7 and device 7 were joined: 1 ring for 100.

**Cause.** `IdKinds` asked only whether the option was given.

**Fix.** It skips the check only for a column that has such a prefix.

**Tests.** `SeveralFilesTest.aPrefixSettlesOnlyItsOwnColumn`.
