# Source and cluster waited for each other when the links of one grace did not fit

**Found by** the tester of the fixes to Kafka (a model). The case of hundreds of partitions was read from the code.

**How it showed.** A node of 400 MB got 125,000 links a second from the end of a window on. It had room for about 560,000, and the window never closed.

**Cause.** A partition's time moved only with delivered links. So a window needed the next grace of links accepted, and 16,000 more for each partition, and room for those came only with its close.

**Fix.** When a partition's batches get no verdict for a second, a scout reads its unsent records with a consumer of its own. The usual rules give the time that they have reached, and the partition takes that, but never so much that the window of any of them could close. On a topic of many partitions, batches are smaller, since a window needs one of each. They also end at 3.5 MB: 8,000 links with ids made of quotes got a 413 from a small node, at every start.

My first form let a quiet partition reach the present on the manual clock too. That closed a window whose grace no link had passed. It now goes only as far as the fastest partition.

**What was rejected.** Holding the grace in the source's heap only moves the limit. Splitting batches by window needs a verdict for each part, and a commit has no room for those.

**Tests.** `KafkaSourceTest.windowsCloseThoughTheLinksOfTheGrace…`, `aLookAheadCloses…`, `aLookAheadLeaves…` and `aBatchOfIdsThatAreAllQuotes…`.

**Cost.** While the cluster refuses or is slow, a source reads and parses up to a grace of each partition again every second, four partitions at a time. With over 16 partitions it makes more requests.

**Measured.** A backlog of 1.8 million links in 300 partitions went into one node of 400 MB in 373 s, with no dead letter, on an overloaded machine. The first window waited about three minutes, probably for the scouts to visit each partition twice. A run with twice the links was half done when its script gave up after 330 s. Neither was run on the earlier code.

**What is left.** The records before a window's last link must still fit. So a link that lies a long way out of order, behind more later links than there is memory for, waits for more memory.
So does a link behind [a run from a fast clock](kafka-long-run-from-a-fast-clock.md) that does not fit.

A second look designed a way to send such links ahead, and built none. The commit would say "links before this time are sent, up to this offset", and later batches would leave those out. That fails for a link in one of the 16 batches
that are already cut, which is the usual case. Such a batch mixes windows, so a full cluster refuses it. Its body cannot change, since an attempt that got no answer may still arrive, and taking its key with a
higher turn would erase the verdict if it had. The cluster would need a call that withdraws a turn only if it has no verdict. Links sent ahead would also need their own letters, memos and handling of truncation.
Each of those can count a link twice, while today the cluster names the shortage and loses nothing.

[One batch at a time](../../decisions/kafka/one-home-for-progress.md) has since removed the first obstacle. A source may offer another body for a turn that has no verdict, as it does after a 413, and the cluster takes one of the two.
The second stays, and is why this is still not built. Progress would no longer be a prefix of the log, and each proof at a takeover rests on that: one checksum for the last record, one offset for each leader epoch, and rejections in the
order of their offsets. A record that was sent ahead needs all three for itself. Without them, a restore of Kafka that reuses its offset has a new record skipped in silence. That would trade a wait which the cluster names for a loss.

A third look, for 0.8.0, considered the bounds that a restore uses. They already say "links before this position and time had their verdicts", so they could stand for the hole. That settles what later batches leave out, but none of the three proofs. It was not built.
