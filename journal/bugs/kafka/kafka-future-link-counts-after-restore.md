# A link that was rejected before a backup counted after its restore

**Found by** the tester of clients (a model), with real brokers.

**How it showed.** A link from a clock 30 s ahead got its letter as `future`. After a restore and `--to-earliest` it joined two accounts, and after a later reset it did not.

**Cause.** Only its time kept an old record out of a restored cluster.

**Fix.** A backup has the place before the first batch with an accepted link for a later window. No record before that is sent again.

That place had only decided whether a source stops, and was too late in two cases, which would now have lost links. The latest batch may lack its milestone, so the backup takes the place before it.
And where a verdict is not known, as after an upgrade, the source sets a milestone at the log's start for all windows that a link could have reached.

**What is left.** Records behind that place are judged anew, by the restored cluster's clock and deny-list. Their verdicts were in the cluster that is lost, and most came after the backup.

**Tests.** `RestoredClusterTest.aLinkThatWasRejectedAsFuture…`. The two after it guard those two cases.
