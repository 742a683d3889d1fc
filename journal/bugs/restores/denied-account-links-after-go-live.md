# A restored cluster that had gone live accepted new links of a denied account

**Found by** the tester of the fixes for restores, which was a model. No release had it.

**How it showed.** A card had one link from a clock that was 7 minutes ahead, and was then denied. After a restore and `go-live`, links of the present to that card were accepted, though the deny-list had it.

**Cause.** A link was spared until the published windows had passed its entry's [date](../../decisions/restores/dates-of-denials.md). A date can be `--future-windows` ahead, and nothing asked whether the replay was over.

**Fix.** Every node hears the time of the switch (`Progress.liveAt`) before `go-live` returns, and spares only earlier links. Sparing none at all would lose the accepted links of a writer that is still behind at the switch.

**Test.** `SameRingsAfterRestoreIT.aDenialWhoseDateIsStillAheadTakesForceAtGoLive`.

**Cost.** Eight bytes in each directive. An accepted link that is dated after the switch is denied if it is replayed only after the switch, since nothing tells it from a new one.
