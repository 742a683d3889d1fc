# console-other-account

**Found by** the tester of the console (a model), at `03dcd21`, in Chromium.

**How it showed.** With `ann` in one window and `"ann "` in the next, stepping back from the second showed the ring and the path of the first, as if they were
its own.

**Cause.** A pasted id may be read with or without its padding. That choice was made afresh in each window, by which reading was known there.

**Fix.** The latest window decides, and the window shown only supplies the ring. The address is then rewritten to the exact id, so that a shared link keeps its
account when a padded twin appears later.

**Test.** `ChangingConsoleIT.steppingBackNeverChangesTheAccount` and `aLinkToAPastedIdKeepsItsAccount`.

**Cost.** One more lookup for each account in the address.
