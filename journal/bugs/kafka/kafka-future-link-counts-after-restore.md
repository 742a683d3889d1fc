# A link that was rejected before a backup counted after its restore

**Found by** the tester of clients (a model), with real brokers.

**How it showed.** A link from a clock 30 s ahead got its letter as `future`. After a restore and `--to-earliest` it joined two accounts, and after a later reset it did not.

**Cause.** Only its time kept an old record out of a restored cluster.

**Fix.** A backup has the place before the first batch with an accepted link for a later window. No record before that is sent again.

That place had only decided whether a source stops, and was too late in two cases, which would now have lost links. The latest batch may lack its milestone, so the backup takes the place before it.
And where a verdict is not known, as after an upgrade, the source sets a milestone at the log's start for all windows that a link could have reached.

**Records behind that place** were still judged anew. Keeping their rejections in the backup would take up to 460,000 runs for each partition. But a `future` link is past every window that its partition had reached by then, and the ring of reaches has those.
So a backup keeps up to eight later places, each with the window that had been reached before it. A source checks each against the log, and sends no link from before it that is past its window (`aFutureLinkAlsoStaysOut…`).

**What is left.** Verdicts from after the backup, and that of each partition's last batch, are in the cluster that is lost. The dead letters cannot stand in for them: they name neither a group nor a cluster, and a wrong match would lose a link.
With over eight later windows, the places are spread over them, and a link that led by less than their distance may count. It then counts once, in its own window.

**A link that is `denied` by a later entry** stays so. The backup holds the deny-list, and a link that names a denied account must be refused in any batch that is sent afterwards. Both are promises, and the restored cluster cannot check a sender's word that the first one had accepted it.
The link gets its letter. An operator who wants it removes the entry until the sources have caught up.

**Tests.** `RestoredClusterTest.aLinkThatWasRejectedAsFuture…`. The two after it guard those two cases.
