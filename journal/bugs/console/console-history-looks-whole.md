# console-history-looks-whole

**Found by** the tester of the console (a model), at `633a27b8`, in Chromium.

**How it showed.** After a retraction an undone merge vanished from History without a word, and the rows added up to 42 of a ring's 54 accounts.

**Cause.** A history leaves out the merges whose links have gone, also if their accounts are still in the ring by another link. The manual said so, and the page did not.

**Fix.** The card says that it may be incomplete, how many accounts its rows explain, and where the ring shrank in the last few windows with retractions. The two figures that
come from the history no longer claim to say when the ring began and last grew.

**Test.** `InterruptedConsoleIT.aHistorySaysWhatARetractionHasTakenFromIt` and `aHistoryThatDoesNotAddUpSaysSo`. The first try at the second used rings of 5 and 3, whose rows did add up:
a repair joins small sides anew, account by account. Rings of 40 and 30 show it.
