# A wrapped mark of deletion was ignored

**Found by** a tester of clients and connectors (a model).

**How it showed.** A row with `"deleted_at": {"$date": …}`, as mongoexport writes it, joined two rings, by a file, by HTTP and by Kafka.

**Cause.** `Deletions` judged only plain values.

**Fix.** It judges the value that stands under the name of a type, such as `$date`, `string` or `_seconds`. Judging every value was rejected: Go writes a false as `{"Bool": false, "Valid": true}`. DynamoDB's `{"NULL": true}` is no mark either.
My first version took the first value, whatever its key. A tester of the fix (a model) showed that keys come in any order, and that Go's zero time is a negative number. An existing test showed that `{"op": {"op": "d"}}` is no wrapper.

**Test.** `UnreadValuesTest.aMarkOfDeletionMayBeWrapped`, which failed before.
