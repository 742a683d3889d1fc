# Trying to break the source and the sink

A model that had not written them read both, and checked their pages' promises on a live cluster.

**The run.** Three nodes on the wall clock, with windows of 5 s, and three replicated brokers took about 1,400 payments a second. Each gave one link or two, with times in microseconds, and most had a schema registry's prefix.
Two sources read them through a proxy that refused bodies over 100 KB. A third read tags, and the sink ran beside eight retractions of 200 cards. Sources, the sink, a node and a broker were each killed and paused.

| Promise | Only sender, with all sources down for longer than `--max-hold` | `--late restamp`, `--max-hold 3s` and a second sender |
|---|---|---|
| Each link counts once, with its kind | 530,800, none with another time | 398,012, of which 88,379 restamped |
| Just the bad records have letters, as `invalid` or `partial` | 5,402 | 4,034 |
| Tags end as their last changes say | 72,000 changes | 54,000 |
| Batches shrink | after 77 refusals | 74 |
| The sink's reader gets each change once, in order, and arrives at the cluster's labels | 659,005 merges, 5,789 splits | 493,289 and 6,720 |

All held, in one run each with the same seed, after these fixes.

| Found | How | Now |
|---|---|---|
| A source exited with a bare 413, as it would have at every start. It repeats its predecessor's last batch, which cannot shrink. | In the first run, only one of the two sources was behind the proxy. | It goes on if that batch's letters are written. Otherwise it names the offsets and the remedy. `ChangedOptionsTest.soDoesOne…` |
| A deletion in JSON that could not be read gave its key the tag, since a value beside a key may be anything. | Reading | What starts like an object must be valid, or gets a letter. `KafkaCommandTest.aDeletionThat…` |
| Headers took [heap that nothing counted](../../bugs/kafka/kafka-backlog-runs-out-of-heap.md). | Reading | They count. |

**Wrong guesses.** One run reported 953 wrong tags, because my check took a ring's counts for the account's own. I also expected a prefix to hide a key that is a placeholder, but that rule is the cluster's, and concerns links.

**After looks and commits had moved to the background,** their author ran `windlass check local mixed` for three minutes with `--clock kafka-wall` and with `--clock kafka`, at `f32ace958`. Both passed, with 19 and 22 faults and over
a million links each. All processes shared three cores, so windows were minutes late, and the runs say nothing of lag.
