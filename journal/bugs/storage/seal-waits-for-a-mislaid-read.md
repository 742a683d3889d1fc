# A seal waited for a read that BookKeeper's client had mislaid

**Found by** the tester of recorded runs (a model).

**How it showed.** Five nodes were killed, and one was paused for 8 s while they started again. With all up, a seal then never ended, so a partition was not restored or a node never finished its check. 7 of 9 runs showed it.

**Cause.** The client keeps a second request for the same entry in a map of its own. When a connection closes, it fails those while the map shows any. That map looks only into its first bucket, and keeps empty ones, so the rest
got no answer. In 0.3.0 every request ended after 5 s. Since slow lines are waited for, that takes an hour.

**Fix.** Each connection's client gets a map that drops its empty buckets first. That covers every kind of request: a seal's reads, batch reads, the adds of repair, and the probe, whose requests are all for one entry.

**Dropped.** A time limit in the seal. It would have left the other requests as they were, and would fail a large entry on a slow line.

**Test.** `LedgerClientTest.everyRequestToASilentBookie…`.

**Cost.** One more private field of BookKeeper is set by reflection. The test fails if that changes.
