# A rebuild made `earliest` false in rings that had lost nothing

**Found by** the author of the rebuild (a model). It was a known issue of 0.5.0.

**How it showed.** After any rebuild, every path could cite later links, either way round, and every history was a list of single accounts.

**Cause.** A rebuild joins the store's links by account and not by time, and the store keeps no direction. The switch dropped the hooks, which alone had both.
A history whose limit reached only merges after the rebuild even said `earliest`, with the `formed_window` of whichever account had become the root.

**Fix.** Each partition files its hooks' links during the rebuild (`FiledHooks`). A reader that meets a rebuilt hook gathers those of the ring's members, and keeps the ones whose sightings the store still has (`JoiningLinks`).
If they span the ring, it works the answer out from them (`RingTree`). [The decision](../../decisions/state/what-retractions-leave-open.md#earliest-after-a-rebuild) has the other options.

**What failed.** Outdated entries were first removed at a fence at the window's end. A fence cannot be set twice, so the second slice of a window failed it. The random rebuilds showed that at once.
An account then kept only its newest entries, and a tester of the fix showed retracted links pushing out the one that stayed. Entries now go by their ranks (`linksThatComeAndGo…`).

**Cost.** About 50 bytes of disk in each copy for an account that joined a small ring. Such a read goes through all members, which took 199 ms in place of 15 for a ring of 10,000. That tester saw 17 of 20 paths at once get a 429, and a pair with 33 kinds lose `earliest`.
A path now tries its own accounts first, and all kinds are read (`aShortPathIsTheEarliest…`). Histories and other paths keep that cost.

**What is left.** Rings of over 10,000 accounts, also for that `formed_window`. Rings that 0.5.0 has rebuilt. And the switch files only as many of the last window's hooks as fit the heap, at 144 bytes each.

**Tests.** `RebuildTest`: `aRingThatLosesNoLink…`, `pathsAndHistoriesOfUntouchedRings…` and `linksThatJoinAgainAndAgain…`. `soDoesALargerOne` shows what is left.
