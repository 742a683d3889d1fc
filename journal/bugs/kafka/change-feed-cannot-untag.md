# A change feed gave tags and never took one away

**Found by** the tester of a fraud team's work (a model).

**How it showed.** With `--account /after/account`, a deletion got the letter "/after/account is missing", and the tag stayed.

**Cause.** A deletion has null for `after`, and `RecordTags` looked nowhere else.

**Fix.** A deletion's account is also sought in `before` and in the key, as is that of the tombstone that follows. A null `after` marks a deletion by itself, as in feeds without `op`.
Beside a key that is the account, a value that was not a JSON object gave the tag, though it could be a deletion in Avro. Now only plain text does.

**Tests.** `KafkaCommandTest.aChangeFeedsDeletionTakesTheTag`, `onlyTheRowAfterGivesATag` and `aValueThatMayHideADeletionTagsNobody`.
