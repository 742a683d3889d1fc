# `deny-list --add` reported a refusal after making the change

**Found by.** The tester of files and everyday use (a model).

**How it showed.** With a token that had only `admin`, the command exited with 1, and the account was denied all the same.

**Cause.** It reads the list after the change, to print it, and that needs `read`. `watchlist --add` and `--owner` did the same.

**Fix.** After a change, a refused read prints that the change is made, and the command exits with 0. Any other failure of that read says so too.

**Test.** `SecuredClusterIT.aChangeByATokenThatMayNotReadIsNotReportedAsRefused`.

**Cost.** None.
