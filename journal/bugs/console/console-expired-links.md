# console-expired-links

**Found by** the tester of the console (a model), at `03dcd21`, in Chromium.

**How it showed.** Hubs said "Window N is no longer kept" of a window that could be read.

**Cause.** The count of busiest accounts used the message for an expired window when only its raw links had expired.

**Fix.** It says that the raw links have expired.

**Test.** `ChangingConsoleIT.hubsSaysThatOnlyTheLinksHaveExpired`.

**Cost.** None.
