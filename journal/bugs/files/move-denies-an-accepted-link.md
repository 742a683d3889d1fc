# A move denied links that the old cluster had accepted after the export's window

**Found by** a tester of the fixes for moves (a model).

**How it showed.** Two links of a card were accepted in the open window, the card was denied, and the export followed. The new cluster denied both links when they were sent to it. `ingest` said so, and exited with 3.

**Cause.** An export has the deny-list of a later moment than its window, and had no dates.

**Fix.** `deny-list.parquet` has the same [dates](../../decisions/restores/dates-of-denials.md) as a backup, and the load gives them to the new cluster in one call, `/v1/load/deny-list`.
Allowing `deny-list --from` in a move would have needed no new call. But each change of the list takes 6 s, and 10,000 entries can have as many dates.

**Test.** `MoveIT.aLaterLinkIsNotDeniedByAStillLaterEntry`, which was an expected failure. It now also has a prefix, and checks that both entries hold after `go-live`.

**Cost.** One more column in export format 2. As in a replay, a link that came after the denial with an earlier time passes, although the old cluster denied it. Entries that 0.7.0 added have no dates.
