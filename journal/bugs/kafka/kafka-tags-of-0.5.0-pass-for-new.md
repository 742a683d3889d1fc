# After a restore, a group of tags of 0.5.0 passed for new

**Found by** the model that put places into backups, and as a lead by the tester of that fix (a model).

**How it showed.** Changes that the backup had applied again, and so could undo later ones. It took a backup from before the source's upgrade, or one of 0.5.0 together with expired offsets.

**Cause.** A source of tags of 0.5.0 has no writer and lists no group, so a backup said that its partitions had not been read. And where a backup said that it did not know, the source asked only if a tool had set the offset.

**Fix.** A new cluster's id bears a mark. A backup of a cluster without it says that it does not know of groups of tags which it does not list. The source then stops at any partition that has records, whatever its offsets, and asks for the exact one.
A partition that is added after the group's first start at the restored cluster is not asked about.

**What was rejected.** Finding the old groups among the keys. Those are stored by their hashes, so it takes a scan of them all, and a new call that nodes of 0.5.0 do not answer. The last 32 batches would then give a place only for a backup of a very recent window.

**Cost.** After the restore of an upgraded cluster, a new group of tags needs `--from offsets` once.

**Tests.** `RestoredClusterTest.aBackupDoesNotTakeTags…` and the two after it. While the bug was open, the first had expected the source to go on by itself. It now expects the stop, and still that no change applies again.
