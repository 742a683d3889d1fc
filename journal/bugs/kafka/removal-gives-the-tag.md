# Some deletions gave the tag

**Found by** the tester of clients (a model).

**How it showed.** With the key as the account, broken JSON after a line break gave the tag. So did a deletion behind an unknown header, `after.is_deleted`, `null` and a null `payload`.

**Cause.** Any value that did not start like a JSON object counted as an addition, and no path led into `after`.

**Fix.** Only plain text and readable JSON can give a tag. Marks in `after` count, and a null `payload` is a tombstone.

**Tests.** `KafkaCommandTest.aValueThatMayHideADeletionTagsNobody` and `aChangeFeedsDeletionTakesTheTag`.
