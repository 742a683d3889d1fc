# console-interrupted-retraction

**Found by** the tester of the console (a model), at `633a27b8`, in Chromium.

**How it showed.** Retract and deny made two retractions if it was repeated after a lost reply, or through a button that Hubs had redrawn. After a reload or a node's
death in mid-action, the account was denied but not retracted, and nothing said so.

**Cause.** Each click drew a new key, and the action lived only in one function's variables and one button's state.

**Fix.** The key follows from the account and the number of its earlier retractions. The confirmed order is in the browser's storage until the retraction is made, is
tried again, and has a banner. See [the decision](../../decisions/console/retract-exactly-once.md).

**Test.** `InterruptedConsoleIT`: `aRetractionWhoseReplyIsLost…`, `aPageThatIsClosed…`, `aRedrawnButton…`, `twoPagesThatKnowNothingOfEachOther…` and `anOldOrderWaitsForANewWord`.
