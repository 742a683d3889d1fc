# The sink missed that its topic was made again

**Found by** the first tester of Kafka, on 0.5.0.

**How it showed.** The topic was deleted and made again under a running sink, which went on. After a restart it began at the latest window, and left two out without a word.

**Cause.** Two mistakes. The topic's id was read once, so progress went on under the old id. And a sink that found no progress took itself for a new one. Only a field in the process knew better.

**Fix.** `Outlet` compares both topics' ids before each window. Without progress, it begins by itself only if the topic has never had a record and the progress topic has none for an earlier topic of that name.
Otherwise it asks for `--from`.

That option is often a standing one, and would then write windows twice. Refusing every `--from` before the topic's last window was the first idea, but the remedy for a restored cluster needs just that.
So each `end` now names its cluster in a header, and only the same cluster's windows are refused.

The tester of this fix found that ends of 0.5.0, which have no header, passed for another cluster's, so the topic got 0, 1, 0, 1. They now do so only on a restored cluster (`itRepeatsNoWindowWhoseEndNamesNoCluster`).

**Cost.** Two more calls to Kafka for each window that has changes. A first sink on a topic with other records needs `--from`.

**Tests.** `KafkaSinkTest.aTopicThatIsMadeAgain…` and `withoutItsProgressItNeitherSkipsNorRepeatsAWindow`.
