# One bad record stopped publishing while the dead-letter topic was down

**Found by** the tester of clients and Kafka (a model).

**How it showed.** With the dead-letter topic's only broker stopped, one record that was not JSON kept every window open, past `--max-hold` and with no warning.

**Cause.** A batch was finished only when its letters were written, and an unfinished batch counted as a wait for the cluster. Counting it against `--max-hold`
would only have made the links behind it late.

**Fix.** A batch waits 2 s for its letters. After that they are a debt, and the partition goes on. The group's offset stays at the first unwritten letter, and the
commit's metadata has the real position. Letters are not kept in memory, since an outage has no bound: the records are read again when the topic is back. Invalid ones show
by themselves, and those that the cluster rejected are remembered as runs of offsets. A warning comes after 15 s.

A commit has 4 KiB, which leaves room for 20 runs. Past that, a successor writes `unconfirmed` for all links up to the last rejected one. Asking the cluster
again was no way out: it would take every batch's key, and a verdict lasts an hour.

**Tests.** `FailedBrokerTest.linksGoOnWithoutTheDeadLetterTopicAndASuccessorWritesTheLetters`, `OwedLettersTest` and `CommitsTest.theOffsetStaysBeforeLettersThatAreOwed`.

**Cost.** Commits have format 5. The lag that Kafka's tools show grows during such an outage although the links are in.
