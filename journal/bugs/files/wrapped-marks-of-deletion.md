# A wrapped mark of deletion was ignored

**Found by** a tester of clients and connectors (a model).

**How it showed.** A row with `"deleted_at": {"$date": …}`, as mongoexport writes it, joined two rings, by a file, by HTTP and by Kafka.

**Cause.** `Deletions` judged only plain values.

**Fix.** It judges the first plain value within. Judging every value was rejected: Go writes a false as `{"Bool": false, "Valid": true}`. DynamoDB's `{"NULL": true}` is no mark either.

**Test.** `UnreadValuesTest.aMarkOfDeletionMayBeWrapped`, which failed before.
