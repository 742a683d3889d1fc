# A retraction left the links of later open windows

**Found by** the tester of a fraud team's work, and by the review of 0.5.0's code.

**How it showed.** While another sender held a window, `retract --account HUB --deny --wait` said `applied`, and 32 of the hub's 40 links stayed. With default settings it took
only a link that was sent and retracted during the grace.

**Cause.** A retraction got the first open window, while links are accepted for all open ones.

**Fix.** The node that takes the request first asks all members for the last window with a matching link (`InputSearch`), and partition 0 logs it no earlier (`OrderedWindows`).
The same question raises the edition of the deny-list that the members require, so a batch that was screened before the deny cannot be logged behind the search.
[The decision](../../decisions/ingest/dating-retractions.md) has the options.

**Tests.** `DatingTest`. Every simulated run with retractions checks both bounds of `until`, and so does the outside checker (`DatingChecks`). Both had checked the old rule, which is why neither found this.
