# Who closes windows after a restore

## The problem

A restored cluster is on the manual clock, where a client's watermark closes windows. After a restore there are several clients, and each closed windows by a guess about the others:

- `Convoy` had each Kafka group store its pace under a key, and read those of the groups that the backup listed. It also looked for writers whose names began like an `ingest`'s.
- `RunningBackfill` had `ingest` follow the groups in the same way, as a writer that lapsed after 20 s.
- `go-live` waited for writers with such names, and for nobody else.

The manual covered the rest with an order of four steps. A check from outside (by a model) lost acknowledged links in four ways, each with a script that passes without its trigger:

| What happened | Lost |
|---|---|
| `go-live` ran while a source was still reading 4 million records that the backup had | all 20 links behind them |
| `ingest` was killed, and run again 35 s later | 520,000 of 600,000 |
| A listed group started before `ingest` | 1,300 of 1,500 |
| An HTTP writer sent beside a source, and never lapsed | 1,300 of 1,500 |

Five earlier entries under `bugs/kafka` had each added a case to the guesses. No case can be enough, because no sender can know that another has yet to start. Only the operator knows that.

## The design

The coordinator has a state for the replay (`ReplayClosing`). It closes nothing until an admin says that all senders are there, and then closes up to the least stored mark. Senders only give marks.
The state is derived from what the control record had already, a restore's origin and the manual clock, so a cluster that 0.6.0 restored has it after the upgrade.

`Convoy` and `RunningBackfill` are gone, with the keys `pace` and `leave`, and the five-minute writers that `POST /v1/clock` made up for groups that had not started.

## Choices

These were settled by reasoning about cases, not by measurement. Each row's case has a test.

| Question | Options | Chosen, and why |
|---|---|---|
| Is a mark within a minute of the present enough to go live? | Ordinary lapses from the switch on; or the replay's terms until the writer has passed the switch | The second. My first plan was the first. But in the first script the backup is under a minute old, so `go-live` passes at once, and the source would give its partition up 2 s later. The minute is a courtesy, and the safety comes from the writer's own state. |
| What about windows of an hour, or a grace of five minutes? | Compare windows instead of times; have clients send marks that are not rounded; let a writer say `caught_up` | `caught_up`. A caught-up source's mark is the start of a window, less its grace, and would be over a minute behind for good. Comparing windows lets a writer pass that is 119 s behind with one-minute windows. Exact marks do not help with a long grace. |
| Where is the greatest mark kept, for when no writer is left? | In the control record before each end; on the writers' pages | On every page, so the write that ends a writer has it too. The other needs a wait between admitting an end and making it, which the guard against stuck calls forbids. |
| What does an idle Kafka group do? | Always move to the present; follow the others' marks; end its writer | It follows the present only if the first cluster did. On a copy of a backfill, a mark at the present would close years of windows that the topic has yet to fill. Following the others needs the coordinator to publish a wish, and a refused `go-live` to change it. Ending needs nothing new. |
| What is the mark of the Java client, which is told nothing? | The clock, as when live; the times of its links; nothing until told | Nothing until told, closed, or sending links of the present. The clock makes every old link late. Links' times assume an order that a program with several threads does not have. Taking fresh links as the end of the replay is an assumption too, but without it a feed that never closes its client could never go live. |
| What names an `ingest`? | The paths; the whole contents; samples of the contents, with the options | Samples and options. Two machines may have other rows under one path, and two runs may read other columns of one file. Sharing a writer would then lose links, whereas a needless new name only waits for an admin. Hashing all of a large file would delay the registration. |
| Which writers does a backup list? | Kafka groups, as before; all that can come back | All but the Java client's random names. It costs a script of 0.6.0 one more step if its named writers are gone: it must end them. In return, `go-live` cannot pass a forgotten feed. |
| May a mark close the future? | Always; never; not if the original was live | The last. The manual lets an idle writer send "the present, or later", which would keep the present closed, and so refuse `go-live` for good. A replay that counts its own time needs to pass the present. |

One more case showed on paper. A writer that is ahead of the others would have had its links rejected as `future`, since the manual clock takes only eight windows past the first open one. So in a replay a named writer's links are judged by the wall clock.
The owner of the batch's key decides that, since the node that takes the call may not have heard of the restore yet.

## Tests

The four scripts pass unchanged with `81a3abde`, since `go-live` counts as the admin's word. In the first, `go-live` switched the clock at offset 100,000 of 4 million, and all 20 links counted. So the minute alone would not have saved them.

Two further trials ran on real programs, once each:

- One source filled a node of 700 MB before the word, and stood at 1.1 of its 7.2 million records. A second topic and a file of 1.2 million each joined the full cluster. After the word, that source, the `ingest` and the node were killed, and the senders stayed away for 30 s beside a waiting `go-live`. No link was late, and the ten windows that were compared each had their 800,000.
- A backup of 0.6.0 listed its Kafka group. Going live was refused until that group had run, and then passed although the source's grace was five minutes.

Two older scripts, and an outside judge, close a restored cluster's windows by a watermark while a source or a listed writer is still behind it. They now get a 409, and need a step that ends that writer.
I weighed ending a source's writer when it is stopped with nothing left to read, which would have spared one of them. A supervisor's restart looks the same, so I left it.

What failed on the way: an `ingest` with `--late restamp` that started during the restore stopped, because it asked for the backup's window too early. My first fix made it wait before it registered, which would have let a script's `windlass replay` overtake it. It now registers first.

`ReplayTest` in the simulation has each rule, and three senders that stand still while an admin keeps trying to close windows and nodes fail. `ReplayIT` has the commands and the Java client, `ReplayingSourceTest` the Kafka source, and the checker replays through two writers.
They were seen to fail with five rules taken out: that no writer lapses, that no mark closes the future, that a writer's links are judged by the wall clock, that a source gives up no partition, and that only an admin moves the watermark.

## A trial by somebody who did not write it

One node took links from two topics of two partitions each, a plain sender whose links were kept in a file, and a named writer over HTTP. It was backed up, ran for 20 or 75 more rounds of links, and was killed. The backup was restored onto three nodes.
In some runs the second Kafka group or the writer began only after the backup. The four senders started in a random order, and the operator gave `replay` or `go-live`. Sources, `ingest` and nodes were killed or paused for up to 25 s, before that word and after it.

In all eight seeds, with 99,000 to 714,000 links each, every window's links and counts, and the last one's labels, equalled the first cluster's. Tags, retractions and the Java client were not part of it.
