# What became of the review of the documents

A reviewer (a model) compared the manual of 0.5.0 with that of 0.4.0. It listed what had been weakened (A), what the pages admit under default settings (b), and where they contradict each other (c). The numbers are that review's.
An admitted loss counts as a bug, and of two pages the stronger should win. "Stays" gives a reason why no fix is possible or wanted. "Open" means that nobody has tried yet.

| Item | Subject | Outcome |
|---|---|---|
| A1 | A source that waits for a node of 0.3.0 | Stays. Nodes are upgraded first. |
| A1 | A source of 0.3.0 against a newer cluster | [Narrowed](../../bugs/kafka/kafka-source-of-0.3.0-skips-links.md). It is refused, but on the manual clock first moves the watermark to its committed time. |
| A1, A3.7 | A source stops after a restore of Kafka | Stays. Going on had counted up to 40,000 links twice. |
| A1, A3.1, A3.2, A3.12, b13, c6, c7 | The bound on waiting for plain senders | [Given back](../closing/the-link-wins.md), as far as the three rules can hold together. |
| A1 | A start of all nodes on too few cores | Open, and a known issue. |
| A1 | Another node's store of 0.3.0 is taken | Stays. It has no stamp, and taking it loses nothing. |
| A1 | A bare `Last-Event-ID` | [Fixed](../../bugs/reads/watch-feed-resumes-without-a-gap.md) for a restored cluster. A new one is a known issue. |
| A1 | The README says less | It describes the open bugs and the single node's limit again. |
| A2, b15 | A Java client's first batch, with no grace | [Mended](../../bugs/closing/late-before-the-writer-is-known.md). It is now as safe as a plain sender's. No cluster can wait for a client that has sent nothing. |
| A2, c16 | A mark goes back | Stays, since that only makes windows wait. The OpenAPI file is corrected. |
| A2, b22 | A link that another sender restamped; a file after a restore | A changed file is [mended](../client/a-changed-file.md), but for one known issue. Another sender's row is another sighting, and nothing counts twice after a restore. |
| A2, A3.14 | A start of all without some voters | Stays, and is [stricter](../../bugs/storage/old-disk-beside-the-remedy.md): the others cannot tell that their disks are old. |
| A2, A3.8, A3.9 | Reads in a handover or failover | Open. They cost time, and give no wrong answer. |
| A2, b9, c17 | A backup past `--keep-links` may fail | Open. It fails with a message. A backup is of one published window by design. |
| A2, b32, b33 | Removed links stay on disk; nothing is encrypted | Stays. Erasure and encryption would be features. |
| A2 | A tag's name is never freed | Stays. Kept windows still show it. |
| A3.3, b14 | The shipped settings | [Fixed](../../bugs/closing/shipped-config-made-links-late.md). |
| A3.4 | Upgrades in turn only from 0.5.0 | Stays. Older nodes do not say whom they call, which had lost entries. |
| A3.5, b2, b3 | One witness; a store's last 2 s | [Narrowed](../../bugs/storage/witness-from-a-snapshot.md). [The rest](../storage/the-last-two-seconds.md) is a known issue. |
| A3.6, b19, c13 | A cut export behind a proxy | Stays. An end mark for all would change the CSV that released programs read. The OpenAPI file is corrected. |
| A3.10, A3.11, A3.13, b31, c1, c2, c15 | Retractions, placeholders, writers and loopback | Meant so. The README, the guarantees and the pages on HTTP now name these exceptions. |
| A3.15, c8, c21 | Failed runs that the pages left out | The guarantees and the checker's page name them. The simulation's seeds are open. |
| A4 | Compaction, the grace, another host's certificate, three nodes, a proxy, early timestamps | Put back. |
| A4 | No warning in a restart; no wait for a straggler | Left out, since no test was found that shows them. |
| A4, b24, c3, c14 | `unconfirmed`, `partial`, and letters after a restore | Fixed in [three](../../bugs/kafka/kafka-unconfirmed-without-a-loss.md) [separate](../../bugs/kafka/kafka-partial-letter-counts-twice.md) [changes](../kafka/progress-in-backups.md). `unconfirmed` is left for records that Kafka has lost. |
| b1, b2, b6 | All disks go back together; a copy whose original has not run | Stays. Such a start equals a true one from that time in every byte. |
| b4, b7 | One disk at a time; copies share a zone | The first stays with three copies. No ledger now lies wholly in one zone. |
| b5 | The remedy for absent voters | [Fixed](../../bugs/storage/old-disk-beside-the-remedy.md). |
| b8 | The seal 20 s after an upgrade | [Fixed](../../bugs/storage/seal-without-the-last-node-after-an-upgrade.md). |
| b10 | Records that Kafka removed unseen | Stays. They exist nowhere. |
| b11 | Short windows expire in a backfill | Stays. Labels are right, and a read of such a window is a 410. |
| b12, b18 | Late links of plain senders; wrong clocks | Mended, but for three known issues. |
| b16 | Links are late after `--max-hold` | Stays. That bound is promised too. |
| b17 | A fast clock in Kafka | [Narrowed](../../bugs/kafka/kafka-few-links-behind-a-fast-clock.md), and a known issue. |
| b20, b21, b29 | A caller that names no attempt, key or window | Stays. A node cannot tell its repeat from a new request. |
| b21, c3 | A stored batch's retry gets a 500 | [Fixed](../../bugs/ingest/refused-though-stored.md#the-verdict-itself) for a changed job. It stays where an earlier release stored only a hash. |
| b23, c17 | A retraction repeated after a restore | [Fixed](../../bugs/ingest/retraction-key-forgotten.md). |
| b25 | Files that can be read in two ways | Stays where both readings are valid. Doubtful ids are [judged alike](../../bugs/files/doubtful-ids-behind-a-prefix.md) everywhere. |
| b26 | An upgraded cluster takes placeholders | Stays. They may be its accounts. |
| b27 | Histories and sightings that are left out | [Meant so](admissions-that-stay.md), but for a large part's size, which is a known issue. |
| b28, c4, c18 | Skipped expiries; retractions that pile up | Fixed: [expiries](../../bugs/closing/expiries-skipped-in-gaps.md) and [retractions](../../bugs/state/piled-up-retractions-waited-for-good.md), on one machine. A hub's 8 s are open. |
| b30 | A machine frozen with both clocks | Open. Only a call to the voters for each batch would show it. |
| b34 | A first token revoked after the backup | Stays. The restored cluster has only the backup and the credentials, and neither changes with that revocation. Refusing all first tokens would break every documented restore. |
| b35, b38, c20 | Departed hosts; a pod's keys | [Fixed](../../bugs/security/departed-host-gets-back-in.md), but for one known issue. |
| b36, b37 | The audit log's gaps; a source's metrics; ids that start with `=` | [Stay](admissions-that-stay.md). None shows an account to a caller who may not see it. |
| c5 | Writers and wrong clocks | The known issues are corrected. |
| c9, c11, c12, c22 | Two failures, full disks, retiring, figures | The pages were mistaken or too short, and are corrected. Whether a cluster that is short of memory survives two losses is open. |
| c10 | A bad disk while a node is down | No contradiction: the cluster survives it, and the operator is told not to cause it. |
| c19 | Lookups in a handover and without a zone | Open, and a known issue. |
