# Trying to break what is new in 0.7.0

**Problem.** Removal by heights, prepared removals, caps, searches, the Redis protocol, shared runs of the link store and the replay had each been tested by their authors, and mostly apart.
This check was made without them. It records what clients send to real clusters and get back, and compares that with a recomputation in Python. The machine was overloaded, so runs were short and no time was judged.

**Outcome.** No link was lost, and no label, size or count of tags was wrong. One wrong answer was found, in the preview. One fault test had become weaker.

## The promises that were checked

| Of | Promise |
|---|---|
| Retractions and expiry | Each window is the components of the links that are left. Earlier windows never change. Merges and splits lead from one window to the next. Members, rankings, paths and histories show only what is left. Pending ones go on after a restore or an upgrade. |
| Caps and kinds | An id is full from the first window with too many neighbours, until it is unseen. A link binds by its first sighting that is left. Paths and histories cite only links that bind. |
| `near`, `near-each`, shortest paths | Least distances, `busy`, `via`, tags, `complete`, whole distances before the last, the same accounts each time, and the fewest links. |
| Previews | The count of links, and the pieces that a retraction would leave. |
| The Redis protocol | A reply has one window, and none older than any client has been shown. Its values are that window's. An error starts with `TRYAGAIN`. |
| Tiny windows | Each old window has its own links, and its first and last sightings. So has the backup of a middle window. |
| The replay | No write is taken before the restore. No window passes a killed or absent writer. Each link counts once, and each tag from its own window. |

## Every run

The *fuzzer* sends random chains, cycles, hubs and clusters, with retractions and tags, and reads by the Redis protocol meanwhile. Its faults are kills, pauses, kills of all nodes and emptied disks.
*Tiny limits* means a build in which `Effort.DEFAULT` lets only two accounts leave at once, so that nearly every removal is prepared in slices.

| Build | Run | Nodes | What it reached | Result |
|---|---|---|---|---|
| `21b4dfe6` | Fuzzer, seed 7001: caps, and a restore with four retractions pending | 1 | 36 windows, a rebuild, no faults | exact |
| | Seed 7002: kinds, and a restore | 3 | An emptied disk and a kill of all. Faults came so fast that only 5 windows were published. | exact |
| | The fuzzer for large graphs, seed 7003 | 3 | 18 windows, 68,000 links, one fault | exact |
| | Seed 7004: caps, kinds, expiry, and a restore of an earlier window | 1 | 21 windows, 2 rebuilds, 2 faults | exact |
| | Seed 7005: an upgrade from 0.6.0 | 1 | Its time ended before the upgrade. | **checked nothing new** |
| | Seed 7006: many small windows at once, caps, and a restore of an earlier window | 3 | 316 windows, 3 rebuilds, 3 faults | exact |
| `86a90e9f` | Seed 7007: tiny limits, caps and kinds | 1 | 59 retractions, 5 kills | exact |
| `dbadfb8c` | A hub of 40,000, a bridge, a bad feed, a chain and a cycle, among 560,000 ids, with new links and tags | 3 | 2 prepared removals, 3 rebuilds, 2 kills and a kill of all | exact |
| | The same with a hub of 70,000, a bridge and a cycle, in 600 MiB | 1 | A prepared removal, 2 rebuilds, 3 kills, and a restore with the hub's retraction pending | exact |
| | A replay by two Python writers and `ingest --tags`, with two retractions | 3 | 2 killed senders, a kill, a pause and a kill of all. All 99 windows were compared. | exact, but the script failed: see below |
| | Seed 7008: an upgrade from 0.6.0 with four retractions under way | 1 | 82 windows, 4 faults | **4 previews differed**, the rest exact |
| | `ingest` of 6,000 tiny windows, and a backup of a middle one | 3 | 3 faults while it ran, one an emptied disk, and 2 afterwards. 688 windows' links and 1,719 lists of own links were compared. | exact |
| | Seed 7009: tiny limits, caps, expiry, and a restore during a rebuild | 1 | 152 retractions, 2 rebuilds, 6 faults | **9 previews differed**, the rest exact |
| | The outside check of writers, retractions and zones, seed 7010, for 70 s | 6 | A paused zone, two nodes cut off, and repeated faults of one. 42 retractions removed 60,000 links. | all 58 rules held |
| `921e07a9` | Seed 7009 with the preview's fix, but with the default limits and no restore | 1 | 125 retractions, 6 faults | exact, previews too |
| | The earlier fuzzer, unchanged, seed 7011: expiry | 3 | 151 windows, 111 retractions, 2 faults | exact |

**The wrong answer.** An account that has once been retracted exists only while it has a link. The preview listed such an account as a piece of one, where the retraction makes it unseen.
It takes three steps to show: retract `ann`, link her to `cy`, and preview that pair. That case failed before `642b523b`, and passes with it.
The record kept the details of only one of the 13 differences, so the others are put down to this cause because none came again.

**A false alarm.** The replay's script expected `ingest` to exit with 0. It exits with 3 if a retraction covers one of its rows, as [the manual](../../../docs/files.md#retracted-rows) says.

**Wrong guesses.** Faults at a fixed pace left a busy machine no time to work, so the fuzzer now waits for some windows between two. And with the default limits, a graph of some thousand accounts never reaches a prepared removal.

**Not tried.** The wall clock with caps or searches. The Redis protocol with TLS or tokens, and whether a reply of only nils is right. Kafka in a replay. `export`. Graphs of over a million accounts, or searches that reach their bounds on links.
Kills came at random moments, so none is known to have fallen between two passes of a move. Of each fuzzer run, only 7 to 48 windows got every kind of read.

## The tests that were changed

Every test class that was changed or deleted between `aef2339d` and `921e07a9` was listed, and the changes that remove or loosen something were read.

| Test | Change | Judgement |
|---|---|---|
| The benchmark's `FaultsIT` | Two tests became one, of `bench whole`. | **Weaker.** It passed even if no node was struck, and now asserts a kill and a pause again. It still compares counts and lookups, where the old ones exported every label. The checker's `FaultsIT` remains. The mended test passed in its one run since. An earlier call ran the checker's class first by mistake, and was stopped after four minutes with no result. |
| `WholeIT.processorTimeIsSortedIntoStages` | It no longer asks for a figure above 0. | **Weaker,** since every stage's row is always printed. It is no fault test, and is left so. |
| `LargeRemovalTest`, links that joined nothing | Its giants differed by a factor of 20, and had by 100. | It was weaker, and has the old sizes again. |
| `LookupMessagesTest` | Its limits rose from 9 to 11.5 messages, and from 8.5 to 12.5. | The new design sends more. The first is still only half a message above a lookup without repeats. That it fails without the back-off was not tried. |
| `NearTest`, previews | The pieces and `rest` need no longer add up exactly. | It came with the fix above, since `rest` may count an account that would go. Complete previews are still compared exactly. |
| `SplitTest`, the messages of a repair | A ring's first removal is not counted. | It follows the design, in which that removal pays for the heights. |
| `LateWindowsTest`, `RepairProgressTest`, `BudgetTest` | Other efforts, waits and fillings before the part that they judge | Not weaker |
| `RemoteCommandsIT` | The manual's examples no longer meet a silent node. | The examples no longer change nodes. The Python package's tests have that case. |
| `AwaitedRestoreIT` | It waits for the status before its first write. | That could hide a write that is taken too early. So the replay's run sent 729 through a start and a restart, and none was taken. |
| The simulated ledger's writer | It leaves a node that the coordinator has given up. | `StallWatch` does so too. But it also waits for two silent ticks and for a spare node, so the model can be about 0.1 s quicker. |
| Tests of datagrams, of nodes of 0.5.0, of `JvmFlags` and of former benchmarks | Deleted | Each went with its code. |
