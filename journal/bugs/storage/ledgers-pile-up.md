# Ledgers piled up with restarts, and a journal could list only 36,000

**Found by** the testers of storage and of the libraries (models), at `03dcd21`. One saw 216 files on a node with 6 partitions after 23 faults.

**Cause.** Every start of a node ends the open ledgers that it holds. A state journal drops ledgers only after a checkpoint, and one was written only if it freed bytes, which it never does for a state
that only grows. And ledgers were 16 MiB however long the journal, so its manifest passed the 900,000 bytes of a metadata value at 570 GB. Each owner would then have stopped in turn.

**Fix.** A state journal also gets a checkpoint once it has 16 more expired ledgers than twice their bytes would fill. A journal's ledgers double in size for each 16 that it has, up to 1 GiB. Past 20,000, which is about
20 TB, a partition refuses links, and has room left for the ledgers that starts add.

The first plan doubled for each 1,024. Measurements on real voters showed that they stall from about 130,000 ledgers in all, which the sizing example reaches with under 200 in each journal.

**Tests.** `ManyLedgersTest`, and `ManifestTest.aJournalHoldsTerabytes…`. No test drives a cluster to the refusal.

**Cost.** Expired links are freed in larger pieces, of up to an eighth of a journal. A growing state is rewritten after about 16 starts of nodes that hold its ledgers.
