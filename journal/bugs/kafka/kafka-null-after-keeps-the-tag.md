# A value whose `after` is null gave the tag

**Found by** the tester of clients (a model), with real brokers.

**How it showed.** With `--account id`, the record `{"id": 8, "before": {"id": 8}, "after": null}` tagged account 8.

**Cause.** [The fix for change feeds](change-feed-cannot-untag.md) looked at `after` only if the account was the key, or a field of that row.

**Fix.** It always does.

**Tests.** `KafkaCommandTest.aValueWithoutARowAfter…`.
