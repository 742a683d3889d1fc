# A replay denied links that the first cluster had accepted

**Found by** the tester of Kafka and the replay in 0.7.0, which was a model.

**How it showed.** Two links to a card were accepted for window 1. The card was denied, and window 0 was backed up. In the replay both links were `denied`, and their ring was missing.

**Cause.** A backup has the links of its window, but the deny-list of the later moment when it was taken.

**Fix.** Each entry now has a date, the time just after the latest link that had been accepted for it (`DenyDates`). A replay lets earlier links pass. [The decision](../../decisions/restores/dates-of-denials.md) has the options.

**Test.** `SameRingsAfterRestoreIT`. `BackupIT.fiveNodesWithOneKilledBecomeThree` had asserted the bug: it expected a denial in a window that was published before the account was denied. It now sends that link for the window in which the denial was made.

**Cost.** Backup format 8. Each denial reads the input of the unpublished windows once, on all owners, and waits up to 1 s for that. A backup of 0.7.0 has no dates, and still denies such links.
