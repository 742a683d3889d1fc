# Records that had counted got letters as unconfirmed

**Found by** the second tester of the Kafka source and sink (a model), with real brokers.

**How it showed.** An idle source was killed, and started with other options. After a later reset, 5,000 good records got letters.

**Cause.** The successor could not repeat the last batch, and stored all of it as `unconfirmed`, although the group's offset had passed it.

**Fix.** A source commits no offset past a rejected record until the cluster has stored that verdict. An offset behind a batch whose verdict is not stored therefore proves that it had no rejections.

**What was rejected.** Stopping in that case too. Nearly every crash before a change of options would have needed an operator.

**Tests.** `HandoverTest.aCommittedBatchThatCannotBeRepeatedGetsNoLetters`.
