# Two sources that read different things shared a group, and each skipped half

**Found by** the tester of clients (a model), with real brokers.

**How it showed.** One source with `--dst card` and one with `--dst device` had the default group. 100 records gave 50 links of each kind, with no warning. So did links and a tag under one `--group`.

**Cause.** Nothing told members what the others read.

**Fix.** Each member's subscription has a hash of its fields or its tag, and the time of its start. The group's leader gives no partitions to one that differs from the topic's oldest, and that one stops (`ReadingAssignor`). A source also stops at offsets that one of the other kind has committed.

**What was rejected.** I first put the hash into the assignor's name, so that Kafka would refuse the member. That would also refuse a source of another topic, and a changed one after a crash. The reading in the bookmark: fields may be changed between runs.

**Cost.** The fields of ids can no longer be changed one source at a time.

**Tests.** `ContentsTest.aSourceOfOtherFieldsCannotJoinARunningOne` and `aSourceOfTagsDoesNotGoOnFromTheOffsetsOfLinks`.
