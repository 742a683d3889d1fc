# Leads that nobody has followed yet

From the testers of 0.3.0 and of the fixes for 0.4.0 (models). Each is read from the code unless it says "seen". Bugs that have been shown are in the README's known issues.

## Upgrades and changes of nodes

- Seen: a node that [takes no new connections](node-that-takes-no-new-connections.md) keeps publishing 20 to 40 s behind once others have restarted, even after it is excluded.
- Seen once: `nodes restart` of one node took 95 s during an unfinished restore, on a line of 8 Mbit/s.
- A `--grace` that was raised under 0.3.0 is in no record, so the first node to be upgraded misses it if it leaves the option out.

## Closing

- A queue may be late if its first batch is for the next window, and breaks off after the due time.

## Memory and jobs

- During an upgrade, a call to a node of 0.3.0 whose bulk connection is lost may wait for good.

## Guards

- Seen once, on a starved machine in a long upgrade: a watchlist's stream was 171 windows behind.
