# A catalog and a repairer of our own, in place of BookKeeper's

## The problem

BookKeeper's ZooKeeper layer assumes bookies that come and go, and disks that never go back in time. We have a fixed
list of nodes, and a node may return with an old disk. Earlier measurements had shown that a killed bookie waits for its
old session before it can register again, that 1,000 clients watching 1,000 registrations cost a million reads at
start-up, and that AutoRecovery stops when its session expires and finds an old disk only in a periodic check.

## Options

I chose from those measurements and from reading the 4.18 source. I did not run AutoRecovery against our repairer.

- **AutoRecovery, supervised.** It cannot say "this node has been checked since it started", which is what
  `fully_replicated` needs, and its check reads every ledger's record.
- **Each node checks itself, on the stock layout.** A node finds its ledgers only by reading all records, and every
  bookie's garbage collector lists all ledgers. At 1,000 nodes and 50,000 ledgers a cold start is 50 million reads.
- **Our own metadata driver, with an index for each node.** Chosen. A record and its index entries change in one
  transaction, so a node reads its own 150 or so. Bookies do not register, so no session matters. An idle node makes
  about three small reads a second. The price is four znodes for each ledger instead of one.

Those counts are arithmetic. The largest cluster that ran while this was written had five nodes.

There is one way to copy entries, and both the check at start and the replacement of a lost node use it. With 2,000
small ledgers on a busy shared machine, the check took 6 to 9 s after a restart and 19 to 20 s after a wipe. It handles
one ledger at a time, which is the obvious thing to improve.

## Three defences, each removed once to see its test fail

- **The stored ack quorum is two, the writer's is three.** Sealing then needs two denials, and one old disk is outvoted.
  Owning the catalog made this one line in the encoder, with no second write.
- **A bookie asks the catalog before it takes a ledger's first entry.** Deleting a ledger deletes its fence, and
  BookKeeper remembers deleted fences only in memory. A writer that slept through a seal, a delete and a restart could
  have been confirmed.
- **Replay drops entries with a bad checksum.** The journal has no checksums and is sized in advance, so an entry torn
  by a crash comes back padded with zeros. Torn on two bookies, it can be neither read nor denied, and its ledger can
  never be sealed.

## What I got wrong

- I wrapped the catalog's failures in `CompletionException`. BookKeeper then missed version conflicts, and concurrent
  seals failed.
- A node that received a moved copy checked it as it would at start, and so sealed a healthy writer's ledger. Checks
  that the catalog asks for now leave the open end alone.
- Space was not freed in one test, but only when other tests had run first. BookKeeper delays its first collection by
  one interval for every bookie that the process has ever started. We restart bookies in the process after a full disk,
  which is when collection matters most, so we now start each collection ourselves.
- Compaction is limited to 1,000 entries a second by default, and a shutdown waited 30 s for it. We limit it in bytes.
- A store with 28 MB of files took 108 MB of disk, because RocksDB reserves space. With that off, the same run left
  14 MB. On a 400 MB disk shared by three bookies, deleting everything left 234 MB in open files; scaling the file
  size to the disk left 67 MB.
