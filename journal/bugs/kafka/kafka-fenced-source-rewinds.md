# A Kafka source that had lost its partitions moved the group's offsets back

**Found by** the tester of clients and connectors (a model).

**How it showed.** With `group.protocol=consumer`, a source was paused while another read on and stopped. When it woke, it committed its old offsets and sent those records again under new keys.
A topic of 87,420 records gave a window of 94,001 links.

**Cause.** Counting once rests on Kafka refusing the commits of a member that is out. Under the newer protocol, such a consumer clears its epoch on a background thread, and a commit with no epoch is taken from
anybody while the group is empty. This was read from the behaviour, and not traced.

**Fix.** The source always uses the classic protocol, whose consumer refuses to commit without a generation. A `group.protocol` in `--config` is overridden, like the other settings that the promises rest on.
I first put a poll before the last commit, and considered a look at the member's epoch before each. Both only narrow the race, since a pause can fall just after the look. No call commits under a given epoch.

**Test.** `KafkaSourceTest.aGroupOfTheNewerProtocolGoesOnUnderTheClassicOne`. The race itself takes a paused process, and has no test. The three classes that repeated the tests under the newer protocol are gone.

**Cost.** Rebalances stop all of a group's sources for a moment, unless `--config` chooses a cooperative assignor.
