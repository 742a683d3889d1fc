# A sender with a revoked token delayed every window

**Found by** the tester of limits and guards (a model).

**How it showed.** 32 threads went on posting with a revoked token, and each window waited 8 s for retries.

**Cause.** While a node read the tokens again, the ninth stranger got a 503. Every temporary refusal on `/v1/links` held the open windows, whoever had sent the request.

**Fix.** A refusal before the guard has let a request in holds nothing if the node's copy of the tokens lacks its token. That covers the limit on connections too.

At first that had no effect on a real node, whose guard is wrapped by one that did not pass the question on. The script passed twice by chance, and we put its uneven waits down to a busy machine.
Its control, with no wait at all, showed that to be wrong.

**Tests.** `LimitsTest.aLaneHearsOfWhatTheGuardRefusesForNowButNotItsKey`, and `DiskOutageTest`.

**Cost.** A valid token that the copy still lacked was [not waited for](late-with-a-new-token.md) at first.
