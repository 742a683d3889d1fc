# The export of a history did not say what it lacks

**Found by** a tester of the console.

**How it showed.** The card said that retracted merges are left out, and its CSV did not. Nor did it say that it ends after 1,000.

**Cause.** The notes were only on the page.

**Fix.** The file's name says both. A further row or column would have been read as data.

**Tests.** `InterruptedConsoleIT.aHistorySaysWhatARetractionHasTakenFromIt`.
