# A backup that ran across an upgrade was silently corrupt

**Found by** a tester of the operator's tools, which was a model.

**How it showed.** The backup waited out the stop of all nodes, took its further pages from the new release, and was verified as whole. Restored, it exported 116,755 labels for 98,523 accounts. With `--link-store on` brought in meanwhile, the restore never ended.

**Cause.** A page's position counts the job's tables in the order of their names, so under another layout it means another table.

**Fix.** The command that runs across an upgrade is the old one, so the nodes must refuse. Positions now carry seven bits of the layout's hash, which are never all zero (`LayoutMark`). A required parameter would have broken every script that backs up over HTTP. A partition's first position has no mark, and two layouts may share one, so the command also compares the description's shape again before it writes the checksums.

**Test.** `PendingBackupTest.aBackupThatAnEarlierRelease…`, and `BackupFolderTest.aBackupWhoseCluster…`.

**Cost.** A second description for each backup. Mixed backups that exist already are not recognised.
