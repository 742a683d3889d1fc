# console-export-too-large

**Found by** the tester of the console (a model), at `03dcd21`, in Chromium.

**How it showed.** On a node of `400m`, exporting a ring of long ids ended in a 413 that said to ask for less.

**Cause.** The page asks for 100,000 members at a time, and the node held a whole page in memory.

**Fix.** The node sends a page in slices, as [page-never-fits](../state/page-never-fits.md) describes. The console is unchanged.

**Test.** `ChangingConsoleIT.aSmallNodeExportsARingOfLongIds`.

**Cost.** None in the console.
