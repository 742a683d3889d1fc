# Leads that nobody has followed yet

From the testers of 0.3.0 and of the fixes for 0.4.0 (models). Each is read from the code unless it says "seen". Bugs that have been shown are in the README's known issues.

## Closing

- A queue may be late if its first batch is for the next window, and breaks off after the due time.

## Memory and jobs

- During an upgrade, a call to a node of 0.3.0 whose bulk connection is lost may wait for good.

## Guards

- Seen once, on a starved machine in a long upgrade: a watchlist's stream was 171 windows behind.
