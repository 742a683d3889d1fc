# An administrator's refused `retract --deny` left its denials

**Found by** the author of [the first fix](refused-retraction-left-accounts-denied.md), who had left it.

**How it showed.** With only the role `admin`, the accounts stayed on the deny-list.

**Cause.** Reading the list takes the role `read`, so the command did not know which accounts it had added.

**Fix.** It adds no account first. The reply to every change has the whole list.

**Tests.** `IngestAfterRetractionIT.aRefusedRetractionIsAlsoUndone…`.
