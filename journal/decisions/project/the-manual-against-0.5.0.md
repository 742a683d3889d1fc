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
| 111 | With three nodes, acknowledgements wait for a slow one. | A cost, as long as a write needs three copies: no other node can take the slow one's. The promise had no such exception. |
| 188 | A new Kafka record may share a letter's origin. | A necessary cost. Kafka uses an offset again after a truncation, and readers rely on the origin's form. The reason `unconfirmed` tells the two apart. |
| 228 | An `ingest` token can read digests of retracted ids. | `ingest` needs them to report retracted rows. |
| 303 | The command line adds to a configuration file's lists. | The cost of [a fix](../../bugs/cluster/list-read-as-one-rule.md): replacing them dropped rules without a word. |
| 342 | A secured cluster sends `Windlass-Cluster` only to a caller with a token. | The cost of [not naming it to strangers](../../bugs/security/starting-node-names-its-cluster.md). |
| 346 | A retraction's key of 0.5.0 may get a 409. | No fix is possible. That release has forgotten the ids, so a repeat cannot be told from another request. |
| 447 | A later sink at another cluster does not take over. | The cost of [a fix](../../bugs/kafka/sink-with-wrong-url-stops-the-right-one.md). In 0.5.0 both stopped. |
| 456 | Past 262,144 newly allowed rows, a file counts as changed. | The cost of [bounded memory](../../bugs/client/allow-id-counted-a-file-twice.md). It is then treated like any edited file. |

The manual also admits these, which the known issues do not list. We judged them, and the rows from 111 on, by reading alone.

| It admits | Judgement |
|---|---|
| A backup's deny-list refuses links that Kafka delivers again. | A necessary cost. [Nothing records](../kafka/leads-of-the-testers.md) when they first arrived, and each gets a letter. |
| A single node does not see that a file has lost its end. | No fix is possible if that file alone recorded the write. The manual of 0.5.0 said so too. |
| A clone is not told apart until both have run on. | No fix is possible. Until then it has the bytes of a cluster that was moved. |
| A machine is frozen with both clocks. | The node cannot see that by itself. Whether asking the others would close the gap is not judged. |
| A proxy holds a request. | No fix is possible for a plain sender, since no node has heard of the request. A named writer holds its window. |
| Compaction removes unread records. | No fix is possible, since Kafka no longer has them. The manual of 0.5.0 asked for `cleanup.policy=delete`. |
