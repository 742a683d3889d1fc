# An open window's links came from a replaced owner

**Found by** the tester who checked a record of requests (a model).

**How it showed.** A node that woke from a pause answered `/v1/accepted-links` with a whole 200 that had 163 of 200 accepted links.

**Cause.** The call used the read that was made for published windows, whose input no longer changes. That never asked whether the journal had been taken over.

**Fix.** For a window that it does not know to be published, the owner first checks that it still has the journal. The read of pending retractions already did.

**Cost.** One read of the metadata for each page of such a window.

**Test.** `StaleOwnerTest.norDoesItGiveTheInputSoFar…`.
