# A ranking that leaps merged rings

**Problem.** Each size has a list of the roots that have reached it, in an archive whose rows never change. After 5 million pairs had joined a giant, a ranking walked past all of them to find 99 that were left.

| Option | Verdict |
|---|---|
| A reader remembers how far it leapt | The first ranking on each copy stays slow, and queries have no state. |
| List the live roots again, and cut the list | Growth, heirs and repairs all take a window's entries for the roots that it changed. |
| A table of leaps | A rebuild empties the archive, and a table cannot be emptied. |
| **A second list, of gaps** | Chosen. Its head fits beside the first's, so stored state opens unchanged. |

A pass looks for gaps about once for each 8,192 roots that leave a size, and only up to the 1,024th live one. So the loop reads a stale entry about once, and only if a ranking would meet it.

My first bound on a search was twice what its own pass had unlisted. But rings that merge oldest first leave the head alive until the last pass, which then owes all the work. A search may now take half a million further steps.

On three nodes, the top 100 took 27 ms before those 5 million merged, and 17 ms after. A run on busier cores had 31 and 60. I did not time the cost to the loop.
The module's tests also pass with a search at every change and gaps of one entry.

**What is left.** An old run of stale entries can come to the front when the 1,024 live ones before it go. Rankings then walk it until the next search, as they do in an upgraded cluster.
