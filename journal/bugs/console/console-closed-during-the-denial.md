# Retract and deny stayed half done if its tab was closed

**Found by** a tester of the fixes to the console (a model).

**How it showed.** With the tab closed in the denial's 6 s, the account was denied and not retracted. And a second tab stopped an order whose denial took over 5 s to arrive.

**Cause.** Only the page knew of the second step. The second tab guessed from the time, and stored its guess.

**Fix.** The page makes one call, `POST /v1/retractions` with `"deny": true`. The node checks what could refuse it, stores the order with the voters, denies, and retracts whether or not the caller is still there.
A voter finishes an order that is left over, or drops it if the account is not denied. Another tab only shows what it sees. See [the decision](../../decisions/console/retract-exactly-once.md#the-cluster-finishes-it).

**Tests.** `InterruptedConsoleIT.aPageThatIsClosed…` and `aSecondTab…`, and `RetractingTest.aRetractionFollowsItsDenial…`, `anotherNodeMakes…` and `aRefusedRetractionDeniesNothing`.
On five nodes, with the connection closed and its node killed 2 s into the call, the retraction was made once, 13 s later.
