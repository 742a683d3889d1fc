# When an entry log may be deleted

BookKeeper's entry logs and RocksDB have since given way to [a file for each ledger](a-file-for-each-ledger.md).

## The problem

BookKeeper frees space by scanning a log, copying what the scan offers, and deleting the file. Our scan passed over every entry
that it could not read, on the assumption that such an entry was damaged and would be fetched again. A disk that failed reads for
25 s therefore cost a single node its only copy. On several nodes nobody was told to fetch anything.

## Options

1. **Tell read errors from damage in the scan, and abort on the former.** This was the first idea. It leaves real damage to be
   dropped in silence, and BookKeeper's reader reports a lack of file descriptors as a missing file.
2. **Search the whole index before each deletion.** It is exact, but costs one look-up for every entry on the node, for each 32 MiB freed.
3. **Make deletion itself check, by the cheapest exact means.** This is what was built. A closed log whose entries all match their
   checksums names its own contents, and only those are looked up. Any other log takes the search of option 2.

With the law at the point of deletion, the cause of a failed read no longer matters to compaction. It also closed a second hole,
found by reading BookKeeper's collector: the list of ledgers at a log's end has no checksum, and one flipped bit there lost a whole
ledger's entries. The price is that a log of pure garbage is now read once before it goes.

My first version trusted the scan of a log that had never been closed. A test that cut such a log back to its header showed that it
then looks sound and empty. Those logs now take the search too.

## The same mistake elsewhere

- A single node took any failed read for a loss, and exited for good. Here the cause does matter, so a failed read is repeated with
  plain file calls, whose errors are unambiguous. I wanted the bookie to answer with BookKeeper's code for "unknown", but the client of
  the batch protocol throws on that code. The only bookie is in the same process, so it hands over its verdict directly.
- A store that failed to open three times was set aside, as soon as its ledgers were sealed. Sealing a closed ledger asks no bookie, so
  three nodes with one passing fault all set theirs aside. A node now first reads the end of each of its ledgers from the others.

## The check after a start

Every start reads all of a node's data, and that competed with recovery. Only open ledgers need to come first: there a forgetful disk's
denial could decide where the ledger ends, whereas a reader of a closed ledger just asks the next copy. A disk that is old or empty lacks
the ends of ledgers, so one read for each fragment finds it, and it is refilled at once. The rest waits.

Waiting for the first published window was the obvious rule, but a cluster on the manual clock, or with a held window, may never publish.
So the check pauses while the engine has work and runs when it has none, and after a minute it stops giving way.

The gain is small at the size that I measured. One node with 2.2 GB of ledgers in the page cache was killed and started on one core,
alternately with and without the pause. Its first window was published after 16.9, 12.8, 13.2 and 12.1 s with the pause, and after 14.3,
14.8, 13.5 and 13.0 s without. With the pause, `fully_replicated` came 5 to 6 s after that window, instead of with it. A cold disk, where
the check also competes for reads, has not been measured.
