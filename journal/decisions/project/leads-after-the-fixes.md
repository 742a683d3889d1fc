# Leads that nobody has followed yet

From the testers of 0.3.0 and of the fixes for 0.4.0 (models). Each is read from the code unless it says "seen". Bugs that have been shown are in the README's known issues.

## Upgrades and changes of nodes

- Seen once: `nodes restart` of one node took 95 s during an unfinished restore, on a line of 8 Mbit/s.
- Nothing bounds a partition's restore that neither fails nor moves. It reports no trouble until it fails, so its node is dropped only if it is slow too.
- Seen: a restore onto disks that are too small retries with "Not enough non-faulty bookies", and does not name the disk.
- Seen once: a replacement beside a full node of 0.3.0, probably the coordinator, had not begun after 40 s. It went through under another coordinator.
- Scratch files are not in the disk budget. One that can be made but not written, as under a quota, is blamed on no node, and could stop publishing.
- Nobody has tried `go-live` during a stop of all nodes with senders queued, or the expiry of keys after a real hour.

## Closing

- A client that first meets a replaced node's silent old address after the step has settled is probably late, as after a retirement.
- Seen once, on an overloaded machine with TLS: queued links were late in windows that had waited until the bound.
- The minute of doubt counts from a process's start. If most voters' clocks jump while they wait that long at the boot gate, the jump may get no doubt.
- Among three or more absences that overlap, a request could take longer than in the [two orders](../../bugs/closing/late-after-one-failure-after-another.md) that are tried. The order also changes when one of them returns.

## Memory and jobs

- Seen once: with one node of four on a disk of 48 MiB, the whole cluster refused writes as short of memory. The cause is probably that node's [pages that are not spilled](../../bugs/state/spilled-pages-fill-a-small-disk.md).
- With unequal nodes, `Loads.of` compares with the smallest, so a larger one that is lowered to that size could get partitions that do not fit.
- Seen: small lookups sometimes get a 429 beside two long ones. One restart took the forecast of memory to 310%.
- Seen once: a new plan with no new fault found its cut dropped, on disks that were a fifth full, and began a pass again. Cuts are also dropped if the disks are at 75% and memory is what has run out.
- Seen: after a dropped cut, `blocked_by` says that the job has failed while the window runs again.
- Thinning a large ledger holds the node's one turn for upkeep, and could delay standbys.

## Clients and connectors

- A repeat that waits for a batch under way does not check that its node still owns the journal, so a [passed turn](../../bugs/ingest/passed-turn-gets-200.md) might still get a 200. Ten tries did not show it.
- `GET /v1/keys/KEY` may miss a key that is not ASCII, if a header and a path are decoded differently.
- A stalled removal from a watchlist uses the window from its start, so a replay may lack events that were sent live.
- The console's changes of a list have no time-out on a paused node.
- Seen: a request that follows others on its connection without waiting, and that the parser refuses, often gets a closed connection instead of its reply.
- Seen: a withdrawn right or password ends the Kafka source instead of making it wait, and the message names no topic.
- A failed transaction coordinator on a broker without a replica of the topic is invisible to the source, so a long failover may make links late.
- A source that may not read its topic's settings takes `min.insync.replicas` for 2, so links may be late if it is 3.
- The source surveys partitions in turn, about 0.1 s each, so very many could exceed `max.poll.interval.ms`.
- A dead-letter topic that is deleted is not made again until the source restarts.
- If the only bootstrap name stays unresolved, checks of leaps and owed letters keep failing although other brokers work.

## Guards

- A batch with a [token that its node has yet to read](../../bugs/security/late-with-a-new-token.md) holds no window until the voters have answered.
- Seen once: ZooKeeper's `CertificateVerifier` logged a `NullPointerException` as a paused node woke, with no effect that showed.
- Seen: headers and a trailer that together pass 16 KiB get a 400 that blames the chunks.
- Seen once, on a starved machine in a long upgrade: a watchlist's stream was 171 windows behind.
