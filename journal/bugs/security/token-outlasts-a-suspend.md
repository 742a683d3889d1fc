# A revoked token outlasted a suspend

**Found** by reading. A node's copy of the tokens aged by the monotonic clock, which stands still while a machine is suspended. After waking, it was believed for up to 10 s more.

**Fix.** The deny-list had been mended for this by itself. Both now age by `BothClocks`. A step of the wall clock would then have refused every token until the next renewal, so a
call that meets an old copy renews it, unless the last try has failed. No other use of the monotonic clock in the server decides what a node believes.

**Test.** `KnownTokensTest.aTokenThatWasRevokedDuringASuspend…`.
