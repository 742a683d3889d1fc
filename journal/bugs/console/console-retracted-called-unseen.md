# console-retracted-called-unseen

**Found by** the tester of the console (a model), at `633a27b8`, in Chromium.

**How it showed.** The deny-list and watchlists called a retracted account "not seen yet". Path, and the question before a denial, said that no link names it yet.

**Cause.** A lookup gives both kinds of account a null label, and the words were older than retractions.

**Fix.** Ring, Path and the question ask the cluster which it is. A list may have thousands of such rows, so it says "retracted or never linked" once the cluster has had a retraction.

**Test.** `InterruptedConsoleIT.aRetractedAccountIsNotCalledUnseen`.
