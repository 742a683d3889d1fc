# A read waited for the voters' election

**Found by** the simulation, on fresh seeds.

**How it showed.** When the node that led the metadata failed during a commit, reads took up to 2.5 s, and not 0.25 s.

**Causes.** There were four, and each hid the next.

| Cause | Fix |
|---|---|
| Every voter told readers of whatever it found in the control record. A commit could be there while the coordinator still waited to hear so, and had told no standby. | Only a voter's first read counts, which is all that its restart needs. |
| The dead node's standbys had to look up the journal's ledger, which takes the metadata. | A standby looks a new ledger up before it confirms the pass. |
| A standby that was calling its dead owner noticed the commit up to 100 ms late. The reader had then begun a longer wait, and took 251 to 257 ms on one seed in a hundred. | The standby looks every 40 ms, and does not rest after a failed call. |
| The simulated store asked the metadata at every look, where the real one remembers a ledger. | The port now promises that, and the simulation does the same. |

**Test.** `ReadsThroughFaultsTest.whenTheMetadatasLeaderFailsDuringACommit`. It now also runs with a new ledger for each pass, so that remembering alone cannot pass it.

**Cost.** A pass that begins a new ledger waits for one read of the metadata, within the 40 ms that it already allowed its standby.
