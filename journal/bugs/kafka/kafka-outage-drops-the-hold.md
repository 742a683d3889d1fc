# While no broker answered, a window did not wait for --max-hold

**Found by** the tester of Kafka (a model).

**How it showed.** With `--max-hold 40s`, all brokers were paused from second 10 of a one-minute window. It closed 5 s after its end, and 240 of 263 links were `late`.

**Cause.** The hold lasted for `--max-hold` from its last renewal, and a source that waits for Kafka renews nothing. But a window's wait should start when it is due.

**Fix.** Each renewal adds the time until the held window is due. That needs no timer, which the tester had suggested, and covers a source that restarts during the outage.

**Test.** `KafkaSourceTest.aHoldLastsForTheLongestHold…`, which failed before.

**Cost.** After the last source has stopped, the first window waits for all of `--max-hold`, and not for what is left of it. `Hold.keepFrom` has a second form.

**What is left.** No hold lasts over an hour. A source that waits for a node of 0.3.0 takes none, since that node refuses its name. The manual's order of upgrading avoids that.
