# console-bar-ahead-of-content

**Found by** the tester of the console (a model), at `633a27b8`, in Chromium.

**How it showed.** With rankings delayed by 6 s, the bar named a new window as Live above the old one's content. On Ring it said Latest above a ring that had split since.

**Cause.** The bar was set when the window's summary came, and the content when all reads had. The step buttons and a typed number also moved the bar at once.

**Fix.** The bar changes in the same task as the content. Steps count from a number of their own. A live view that has been behind for 5 s says Delayed.

**Test.** `InterruptedConsoleIT.theBarNamesTheWindowOfTheContentWhileAReadIsSlow`.
