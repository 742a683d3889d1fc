# What a local copy proves, and what happens when it cannot

## A record that was cut short

A state record over 1 MiB is several ledger entries. If its owner died between two, the pieces stayed at the end of the sealed ledger. Readers passed over
them, but a copy told from positions whether it had a gap, and so took them for a record that it had missed. Every owner failed in turn, for good.
The simulation had never written a record of two entries.

| Option | Verdict |
|---|---|
| Cut the pieces off when the journal is opened | One more read of up to 1 MiB in every failover. It also leaves stuck clusters stuck, since their manifests already count the pieces. |
| Number the records | A new stored format, and old records have no number. |
| Let each record that is read name the one that was read before it | Built. The reader knows what lies between two records, and the positions do not. A tail already stored its records so. |

The sizes at which the engine splits something are now one enum, and random runs draw each of them. That showed a second fault as soon as we read the code
for it: a filter of keys was read four entries at a time, which is right only while a piece is one entry. 3,000 seeds then gave no wrong answer. One missed
its limit on progress, reading input in pages of 64 bytes from an owner that was 500 times slower and was kept because no window waited for it.

Tails have [since gone](smaller-and-rarer-images.md). A copy now takes records only from a read that starts at its own end, so it needs no chain.

## Whose copy it is

A copy named its last record's position and checksum. After a restore from a backup, every partition's journal is the same empty record at the same position.
Swapping two folders published a wrong window.

| Option | Verdict |
|---|---|
| Only name the cluster and the partition | Leaves a cluster whose ledgers went back to a snapshot, with copies from its abandoned future. |
| A hash chain through the records | Proves the history. But the owner must know the last hash when it encodes a record, while a cancelled pass may still be appending. Old records have none, and the check reads a record of any size. |
| The ledger's id | Two clusters, or two futures of one, count ids alike. |
| A random stamp for each ledger, in the manifest | Built, together with the names. |

This is Raft's log matching, with a random number for the term. A ledger has one writer, who has seen all that came before it, so the same stamp and position
mean the same history. The check reads nothing, which spares a restore one read of the ledgers and the owner a checksum of every record. Opening a journal
stamps the ledgers of earlier releases in the write that fences it. The names come first all the same, because a tail is replayed before it is compared, and
another job's tables would stop the node.

It does not cover a process that is resumed from a snapshot of its memory, and then writes other records to the same ledger.

## Damage is not a failed attempt

A damaged page ended the attempt like a job's exception. So it was blamed on the job if a loop met it, all of the window's passes were dropped, and the next plan
waited 0.5 s, doubling to 10 s as each further partition was found. The partition was then replayed where it was, beside an idle standby.

A node now reports its damaged partitions, and the coordinator at once gives each to its standby. The first damage also makes the node read all its spilled
pages, so that the rest is found before a reader finds it. With 8 partitions on the harmed node, simulated reads stay under a second, where the
first ones took 1.1 s and the pauses were still growing.

Mending only the page would be better where there is no standby, but an old value can only be made again by replaying everything before it.

At first there was no pause between such plans. We zeroed one real node's files five times a second, and got 146 plans in 30 s, with every answer right.
A simulated minute of that made 1,532. A plain back-off would have brought the 10 s stall back, because one mishap is reported in several steps. What tells a
bad disk from a mishap is damage in a partition that the node was given *after* its last damage. Only that earns a pause, and a time without partitions.

## Which passes a commit holds

"The end of window W" meant every pass over W in the journal. That was right only because a dropped pass always had input, and so was always run again and
overridden. A pass without input could be dropped for good, and would then have been applied by standbys, by later owners, and by any replay of the next record.

| Option | Verdict |
|---|---|
| An owner logs each roll-back before it is ready | A synced write in a failover, and a commit that needs no further pass would have to wait for every restore. |
| The control record keeps the last committed pass, and a plan's base is that | Built. An owner knows each later one itself, builds its records on it, and tells its standby. |

Two more things followed. A window can be published under a new plan before an owner has rolled back, so the owner answers for such a window only afterwards.
Each partition therefore rolls back as soon as it is restored, without waiting for the node's others. And an image must not cover a dropped record at the
journal's end, or an owner that starts from it would not know that there is something to override.
