# `lookup` took a balance for the time

**Found by** the tester of a fraud team's work (a model).

**How it showed.** A file with the columns `before` and `time` was looked up at its balances.

**Cause.** The name `before` came first, whatever the column held.

**Fix.** It comes first only with dates. Unix times beside another column of times stop the command.

**Tests.** `LookupFileTest.aBalanceNamedBeforeIsNotTheTime`.
