# A truncated record of an unfinished batch got no letter

**Found by** the model that fixed [owed letters at a truncation](kafka-truncation-forgets-owed-letters.md).

**How it showed.** A source crashed before it had a batch's verdict, and Kafka then lost that batch. Its late record neither counted nor got a letter.

**Cause.** `LostRejections` left out `unconfirmed` offsets on purpose, since most of them have counted and new records take their offsets. It also took nothing if the group's offset had been reset or lost.

**Fix.** Both exceptions are gone. The verdict itself cannot help, since it numbers links, and only the lost records tell which offsets those had.

**Cost.** Up to 64,000 empty letters for such a batch.

**Tests.** `ChangedLogTest.aLostRecordOfAnUnfinishedBatchGetsALetter`. `whatIsLeftOfAnUnfinishedBatch…` had expected no letters for the lost part, and now expects them.
