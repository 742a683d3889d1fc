# A refused retraction left its accounts denied

**Found by** the tester of a fraud team's work (a model).

**How it showed.** `retract --deny` with a used key ended with 1, and the accounts stayed on the deny-list.

**Cause.** The denial has to come first, and nothing undid it.

**Fix.** After a certain refusal, the command takes off the accounts that it had added. If the retraction may have been made, or the token may not read the list, it says that they stay.

**Tests.** `IngestAfterRetractionIT.aRefusedRetractionLeavesTheDenyListAsItWas`.
