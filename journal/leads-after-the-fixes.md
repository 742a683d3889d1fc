# Leads that nobody has followed yet

From the testers of 0.3.0 and of the fixes for 0.4.0 (models). Each is read from the code unless it says "seen". Bugs that have been shown are in the README's known issues.

## Upgrades and changes of nodes

- Seen once: `nodes restart` of one node took 95 s during an unfinished restore, on a line of 8 Mbit/s.
- Nothing bounds a partition's restore that neither fails nor moves. It reports no trouble until it fails, so its node is dropped only if it is slow too.

## Closing

- The minute of doubt counts from a process's start. If most voters' clocks jump while they wait that long at the boot gate, the jump may get no doubt.
- Among three or more absences that overlap, a request could take longer than in the [two orders](late-after-one-failure-after-another.md) that are tried.

## Memory and jobs

- Seen once: with one node of four on a disk of 48 MiB, the whole cluster refused writes as short of memory. The cause is probably that node's [pages that are not spilled](spilled-pages-fill-a-small-disk.md).
- With unequal nodes, `Loads.of` compares with the smallest, so a larger one that is lowered to that size could get partitions that do not fit.
- Seen: small lookups sometimes get a 429 beside two long ones. One restart took the forecast of memory to 310%.
- Thinning a large ledger holds the node's one turn for upkeep, and could delay standbys.

## Clients and files


## Guards

- A batch with a [token that its node has yet to read](late-with-a-new-token.md) holds no window until the voters have answered.
- Seen once, on a starved machine in a long upgrade: a watchlist's stream was 171 windows behind.
