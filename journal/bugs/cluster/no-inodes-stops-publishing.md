# A disk with no inodes left stopped publishing

**Found by** the tester of the storage fixes (a model).

**How it showed.** Another program used up the inodes of one node's ext4. The node kept its partitions, and a window that needed a scratch file failed there until the node was killed.

**Cause.** The disk had free bytes, and the probe overwrites a file that it keeps open.

**Fix.** Once a scratch file cannot be created, the disk counts as one that takes no writes, so the node is excluded. It tries to create one every second, until that works.

**Dropped.** Having the probe create files. That can wait for the file system's journal, and would make a busy disk look slow.

**Test.** `FileScratchTest.aDiskThatTakesNoNewFileIsReportedUntilItDoes`.

**Cost.** The window fails once before the node is excluded. A scratch file that can be created but not written, as under a quota of blocks, is still blamed on no node.
