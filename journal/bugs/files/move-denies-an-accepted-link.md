# A move denies links that the old cluster accepted after the export's window (open)

**Found by** a tester of the fixes for moves (a model).

**How it shows.** Two links of a card were accepted in the open window, the card was denied, and the export followed. The new cluster denied both links when they were sent to it. `ingest` said so, and exited with 3.

**Cause.** An export has the deny-list of a later moment than its window, and no dates.

**Fix.** None has been tried. An export could carry the `DenyDates` that a backup has, and `deny-list --from` could be allowed until the new cluster goes live.

**Test.** `MoveIT.aLaterLinkIsNotDeniedByAStillLaterEntry`, which is expected to fail.
