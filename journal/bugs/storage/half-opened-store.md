# A store that opens only in part

BookKeeper's entry logs and RocksDB have since given way to [a file for each ledger](../../decisions/storage/a-file-for-each-ledger.md).

One flipped bit in the second RocksDB index made a bookie retry for ever. BookKeeper had opened the first index, and lost
it when its constructor threw. The lock stayed with the process, so even an empty store at that path would not open.

- A fresh path for each try would leave the lost index running on files that are moved or opened again.
- Opening the indexes alone beforehand misses a failure that comes only the second time, such as a disk that fills.
- Replacing BookKeeper's index factory sees every index that is opened, but needs reflection on one field.

I did the last two. The trial stays because the constructor allocates its write caches before it opens the indexes, and
loses those too. `BadDiskTest` damages each index alone.
