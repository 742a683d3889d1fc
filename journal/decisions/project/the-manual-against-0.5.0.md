# The manual against the promises of 0.5.0

A reader (a model that had edited none of it) read the whole manual against the list of 0.5.0's promises, at `9bf55318`. It found 19 places that were mistaken or stale, and we corrected nearly all.
It also found the promises below weaker. No wording mends those. The numbers are that list's.

| Promise | Now | Why |
|---|---|---|
| 89, 99, 121, 396, 479 | A start of all nodes needs all voters, or the operator's word. | The cost of losing no link to old disks. |
| 44, 47, 325 | Shorter outages, shortages and their queues do not count towards the 90 s, and repeats are awaited for 85 s. | [The link wins](../closing/the-link-wins.md). |
| 150 | A dead Java client holds windows for 30 s, where it was 10. | The cost of a fix for late links. |
| 304 | Nodes also need each other's HTTP port. | The same. |
| 350, 351, 379, 483 | A retraction or a change of tags may take effect later, or get a 503. | The cost of covering all that was acknowledged. |
| 356, 377, 412, 436, 438, 449 | Some things are refused that were taken. | Each is in the changelog. |
| 141 | An almost empty partition can take 6 MiB. | An open bug. |
| 111 | With three nodes, acknowledgements wait for a slow one. | Not yet judged. |
| 188 | A new Kafka record may share a letter's origin. | Not yet judged. |
| 228 | An `ingest` token can read digests of retracted ids. | `ingest` needs them to report retracted rows. |
| 303, 342, 346, 447, 456 | Smaller limits on lists in a configuration file, `Windlass-Cluster` without a token, keys of 0.5.0, a sink at another cluster, and newly allowed rows. | Not yet judged. |

The manual also admits these, which the known issues do not list: links that a backup's deny-list refuses when Kafka delivers them again, the lost ends of single files on a single node,
a clone that is not told apart, a machine frozen with both clocks, a request that a proxy holds, and records that compaction removes unread.
