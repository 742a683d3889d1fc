# Leads that nobody has followed yet

From the testers of 0.3.0 and of the fixes for 0.4.0 (models). Each is read from the code unless it says "seen". Bugs that have been shown are in the README's known issues.

## Storage and changes of nodes

- A seal judges a ledger blank at the first denial, so it may wait for a dead third copy without need.
- Restarting a voter beside one whose disk is completely full should pause the metadata on three or four nodes.
- Stores of 0.3.0 that are swapped at the upgrade get the wrong owner.
- `--bind` is not compared with a node's place in `--nodes`, so a second machine can start with a live voter's `--id`.
- `fully_replicated` may stay false if a handover never gets ready.

## Closing

- A queue may be late if its first batch is for the next window, and breaks off after the due time.

## Memory and jobs

- During an upgrade, a call to a node of 0.3.0 whose bulk connection is lost may wait for good.

## Kafka and keys

- A source that stays in its group through a restore of Kafka may miss that, if the log has grown again first.
- Seen: while a node of 0.3.0 remained, `GET /v1/keys/KEY` gave no answer within 4 s for some keys, and a new source exited with a misleading error about its hold's name.

## Guards

- A voter with an old disk stays shut out if all its peers are on hosts that had left and have returned.
- Seen once, on a starved machine in a long upgrade: a watchlist's stream was 171 windows behind.
