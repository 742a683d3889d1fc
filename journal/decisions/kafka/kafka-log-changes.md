# When a Kafka offset comes to mean another record

Partly superseded by [one home for progress](one-home-for-progress.md).

**Problem.** A bookmark named its place and its batches by offsets alone, and the consumer ran with
`auto.offset.reset=earliest`. Both assume that a log only grows. The tests now stop a real broker, cut the end off a segment
and start it again. Release 0.2.0 then lost the new records at the reused offsets in two ways. Inside an unfinished batch they
were sent under the old key, and the 422 was taken to mean "already delivered". Before the committed offset they were never
read. Retention that overtook the reader and a recreated topic were silent too. Nine of the first eleven tests in `ChangedLogTest`
failed on that code.

## Telling new records from old

| Option | Verdict |
|---|---|
| A hash of each batch in its intent | Says that a batch changed, which the 422 says already, but not where. Says nothing of a cut before the bookmark. |
| A hash of the last record, read back at each start | Compaction and retention remove that record too, and it gives no place to go back to. |
| Stop at every sign of a change | Safe, but a power cut on a broker would need an operator, who has less to go on than the source. |
| Leader epochs | Chosen. Kafka has them for this purpose, and they give the exact offset. |

The commit carries the epoch of the record before its offset, and each intent that of its last record. The reset policy is
`none`. The first design had three signs of a truncation, by where the cut lies:

- Before the place that was read to: the consumer checks the epoch with the broker, and throws with the offset of the cut.
- Inside a predecessor's unfinished batches: a record there has a later epoch than the intent.
- The same on a quiet partition: the log ends inside the intent. Without this sign the batch would wait for ever, and hold its
  window. The consumer's lag is only the trigger, since a new leader's high watermark can briefly be lower. The end offset decides.

I first planned to replace the last two by one probe: seek to the end of the intents, let the consumer check that, and seek
back. I dropped it unbuilt, because a partition can be cut between the probe and the read, and because the probe needs a
leader, which is just what a partition lacks before an unclean election.

A running source may hold the only copies of lost records, and the usual reason that retention overtakes it is a long outage
of the cluster. So a feed that meets a break first delivers what it holds, and only then goes back or stops.

## The log is a tree

That first design was tested on one broker, and trusted the consumer's check. On three brokers it still skipped records, under both
group protocols. All five cases of `UncleanElectionTest` failed on it: four skipped records (2 of 28, 150 of 600, 100 of 350 and
100 of 200), and one sent records twice. The source of Kafka 4.4.0 shows why:

- `SubscriptionState.maybeCompleteValidation` compares only the end offset in the leader's answer with the position, and ignores the
  epoch in it. After leaders A, B, A the answer is about an earlier epoch that ends later, and passes. Followers compare both.
- `FetchCollector` keeps a paused partition's fetched records, and later hands them out if their offset is the position. The position
  was checked against the new leader before those records moved it, and is not checked again.
- A consumer's fetch does not carry its last epoch, so the broker cannot notice either.

My mistake was to think of a log that gets shorter. A broker that returns with its old log brings a lost branch back, so the log
is a tree, and what has been read is a part of that tree which one position cannot describe.

| Option | Verdict |
|---|---|
| Seek again on each resume, and stop when an epoch goes down | Mends the two cases that were reported. It misses a log of the same length, which sends no record at all, and one whose next record has a later epoch. |
| Read the last record again after each change of leader | Tells that the log changed, but not where, and compaction and retention remove that record. |
| Find the place by a binary search over records | Needs no trick, but about 30 fetches, and aborted transactions hide records from it. |
| Go back to the fork, and read on from there | Counts a branch twice if it comes back. |
| Keep how far each epoch has been read, and ask the leader for its epochs | Chosen. |

An epoch has one leader, so an offset and an epoch name one record and all before it. The records that have been read are therefore a
prefix of any log, and walking back through the leader's epochs finds its end. The same walk gives the epoch of every unread offset,
and each fetched record must match it. So it no longer matters what the consumer keeps or checks. The three signs above became
one mechanism: any doubt ends the feed, and the partition is surveyed again. Batches no longer span epochs, so the survey also says
exactly how much of an unfinished batch is left.

Kafka's clients have no method for the request that gives an epoch's end. A second consumer seeks far past the end with that
epoch, and reads the answer from the exception. That uses only documented behaviour, where sending the request myself would use
Kafka's internal classes.

I thought of recording a new leader's epoch as read up to its start, to spare a field. But a rolling restart makes epochs without
records, which brokers forget, and they would have pushed the real ones out of the 32 that a commit keeps. The commit has the
leader's epoch apart, and a partition counts as caught up only under that leader. Otherwise another member would close the window of
records that the owner has not noticed yet.

I then ran two source processes against a real node and three broker processes for 150 s, at 10,000 records a second. The leader was killed
and a stale replica elected again and again, while sources were killed or paused and the node was paused. That found two things that the
scripted tests had not:

| Run | Elections | Records in the last log | Skipped | Counted twice | Found |
|---|---|---|---|---|---|
| classic | 17 | 902,027 | 0 | 0 | |
| consumer | 16 | 1,106,655 | 0 | 0 | A source that was paused past its session stopped at `UNKNOWN_MEMBER_ID`, since it asked for offsets before it had heard. |
| consumer | 16 | 1,118,366 | 0 | 225 | Four unfinished batches vanished, were given up, and came back under new keys. |

I had known of the second, and had written it down as too rare to mend. But an unfinished batch is always at the end of the log, which is
just what an election takes. A commit now keeps the keys of up to 16 lost batches. One more run under each protocol, with 33 elections
between them, then skipped no record and counted none twice.

On four cores shared with the broker and one node, 6 million links took the last release's source 17.0, 17.3 and 15.1 s, and this one 16.3, 19.9
and 16.5 s, in turns. Their CPU times were 27.7, 28.8 and 24.4 s against 27.7, 35.3 and 26.0 s. Starting on 200 partitions took 4.2 s against 5.5 s.

## What a 422 means

The cluster has judged that key with other bytes, and its verdict cannot be had. The records that are left were probably
accepted, but some may have been rejected, and under a commit with no epochs they may be new.

| Option | Why not |
|---|---|
| Count them as delivered | The fault. |
| Send them under a new key | They count twice in `links`, or get a letter that says `late` although they are in. |
| Stop | An operator can only choose between the two above, and all partitions wait meanwhile. |

They get dead letters with a reason of their own, `unconfirmed`. A batch that is cut short keeps its key, so if the cluster
never saw it, it gets an ordinary verdict.

## A recreated topic

Epochs start again in a new topic, and a consumer follows the name. So commits hold the topic's id, and the source looks the
id up before each commit. Since nothing is sent before it is committed, no record of the new topic is sent from an old offset.
That costs a call to the broker for each commit. The source stops instead of starting over, because the old topic's unread
records are gone and someone should know.

## One JSON parser

The source had a parser of its own, which took repeated fields, integers over 64 bits, numbers as kinds and UTF-16. Passing
values to the cluster untouched would have removed it, but the source needs each link's time for its watermark and must add a
missing one, so a second parser would have stayed, and nodes would read JSON in place of the cheaper CSV. The source now takes
a `LinkParser`, and the command gives it the code that reads a line over HTTP.

That costs CPU. I read 6 million links into one node on a busy shared machine, three times with each build, in turns with 0.2.0:

| Source | Its CPU time |
|---|---|
| 0.2.0 | 19 to 25 s, in six runs |
| The server's parser | 36, 37 and 53 s |
| The same, with Jackson's buffers pooled by thread | 27, 31 and 34 s |

I did not profile the rest. The server's parser decodes strictly, looks for repeated fields and checks each id, and the look-ups
of the topic's id are new too.

## Dead letters

A fixed cut at 256 KiB assumed the default limits. Reading the topic's limit needs another permission, and says nothing of
the producer's own limit or of compression. Halving the cut after each refusal needs neither.

## The upgrade

With a real node and broker, a source of 0.2.0 was killed 800,000 links into 3 million, with three unfinished batches in each of
two partitions. The new source finished them under `group.protocol=consumer`, with no dead letter, and the window's count was exact.
A batch of 0.2.0 has other bytes now only if it holds a record that is no longer valid, or one with an empty `kind`.
