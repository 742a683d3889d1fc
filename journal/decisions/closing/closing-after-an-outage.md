# When a window may close on the wall clock

This is the design up to `d7ed311`. Its handling of refusals and of room still holds. [Closing by one record of delays](closing-by-delays.md) has replaced
its rules for silent nodes, outages and queues.

## Problem

An outage of ours must not make a client's links late, but every second that a window is kept open counts as lag.

Release 0.2.0 had six rules for this, each added for one incident, and all but one held every window alike. Three ordinary
cases got through them. With three nodes of 256 MB, 2 s windows and batches of 25,000 that are retried after 1 s:

| Case | Late links, 0.2.0 | Why |
|---|---|---|
| 1 million links a second for 20 s | 1.0 million of 20 | A node that was full of input for open windows did not report its refusals. |
| 300,000 a second for 60 s, all nodes down for 20 s of them | 4.95 million of 18 | The same, with a larger queue. |
| One broken link between two of five workers, in simulation | 8 or 9 batches of 300 | The cut node was excluded but kept its batches for 6 s, and only members were heard. |

Leaving out those refusals was on purpose. Push-back stopped the grace of all windows, and a node that is full gets room
only when one closes. Reporting them and changing nothing else gave 16.6 million late links, probably because nothing closed until the bound of 60 s,
and then everything did.

## The rule

**A due window stays open while a batch that the cluster has delayed may still bring it links.**

What the old rules lacked was the window. A refusal of a batch for window 12 is no reason to keep window 9 open, and closing 9 is
what makes room for 12. So each node reports the first window that its waiting and refused batches need. The owner of a key
sees the retry, whichever node it comes through, and releases the window a second later, which is the sender's time for its next batch.

Only where nobody could see is anything assumed: while ingest is down, and in a silent node. The 2 s that followed every
outage are gone. They now run from a node's last sign of life, beside the failover and not after it, and after an outage only if a
node came back during it. In simulation, a worker killed 1 s before a close cost 3.0 s of lag for 2.0 s without ingest. Now, with
quicker detection too, it costs 1.30 s for 1.28 s.

| Option | Against it |
|---|---|
| Push-back stops the grace of every window | The deadlock above. |
| Close one window at a time, 3 s apart | It passed the first case, but with windows under 3 s the cluster never catches up while links keep coming. Not built. |
| Give each window its whole grace again after its last refusal | On paper a node's room is then used once in 6 s, about 12 MB a second on these nodes, against 7 that arrive. Not built. |
| Hold for a fixed time after each refusal, without keys | A batch that is refused before it is read has no window, and its earlier refusal is forgotten. Not built. |
| Remember refusals by key, with their windows | Chosen. |

## Room must go to the earliest window

The rule alone is not enough. Room that comes free goes to whichever retry is first, so every window has some batch refused
and only the next to close, which has room of its own, ever completes. That is one window for each round of retries,
while new ones keep coming. So a batch is admitted only if there is also room for the refused batches of earlier windows. With that
taken out, 3 of the 12 simulated runs of the first two cases had not drained a minute after the last batch was made.

A window that does not fit in a node by itself gains nothing by waiting. Its refused batches hold only the next window, and are late.

## Batches that nobody has read

The HTTP server refuses a batch before reading it when its own memory is in use: 129 to 303 times in each real run of the second case. It knows the
key, and tells the key's owner, which knows the window if it has refused the batch before. Otherwise the batch may be for any window.

| Option | With 30% of all tries refused unread, in simulation |
|---|---|
| Ignore them | 2 of 6 runs had late batches. |
| Close nothing while there is one | There always is one, so windows wait for the bound. The first tests missed this, since they asked only for no late link. |
| Wait for those refused before the window was otherwise ready | Chosen. No late batch in 100 seeds of each case. |

## Stragglers

An early rule held a window for as long as any link had come for it in the last second. The outside checker sends 1% of its
links late on purpose. Each was let into the held window and renewed the hold, so with no fault at all the lag stood at 7 to
22 s. A queue that is draining takes a large share of what arrives, and stragglers take a small one. So a queue is assumed only
after a delay, and while a window and its predecessors get over 5% of the last second's links. For the same reason a call in
progress holds only windows that were not due when it began, until it has taken half a second.

## A wrong guess: a stuck request costs one time-out

A silent node was first allowed 5 s, which covers one time-out and a retry. On 10 seeds of each of 12 cases, 3 runs of 120
failed, all alike: a node was paused 0.4 to 2.6 s before the record's window ended, the client picked nodes at random and met that
node two or three times. A client behind a load balancer does the same.

| Option | Against it |
|---|---|
| Count a silent node's whole silence as an outage | A node that never returns would add the bound to every window near it, on top of the grace. |
| Allow 10 s for every request | It costs 5 s of lag in every window for a minute after a death, at the default grace. |
| Tell a dead process, which holds nothing, from a paused one | A machine without power looks paused, so the rule is needed anyway. Added to it: a crash just before a window's end cost 4.8 s of lag in simulation, and now under 1.5 s. The 5 s for a time-out stay, since the machine may be shutting down. |
| Hold only windows that end after the node's last sign of life, until it is back, and at most 10 s from that sign | Chosen. At the default grace it adds at most 5 s of lag, and only if the node fails in a window's last 5 s. |

A link that is first sent during the grace, into a node that has just fallen silent, gets only the rest of its grace. Waiting for
its time-out would cost every such failure 5 s. A new coordinator has never heard its silent predecessor, so it counts from the
predecessor's last write.

## A wrong guess: a silent node holds only fresh links

The first version of this rule took a batch in a silent node to be as old as the moment it was sent. Every simulated case passed. The
outside checker, with a grace of 1 s, then killed all nodes and paused one as they came back, and 6,206 links were late. They had waited 10 s in
the client's queue, and went into the paused node when ingest returned. The old rules had covered that by accident, with a least
grace of 5 s that counted only time in which ingest was up. Now a silent node is taken to get its share of whatever queue clients are sending:
one from the start of an outage, or one that shows in what arrives. A single failure pays nothing, since its queue is no older than its silence.

## Refusing promptly

A node waited 6 s for an owner, to ride out a failover, and its clients gave up after 3. Refusing sooner in every case would turn
each failover into refusals, and each refusal holds its window for 2 s. So a node refuses early only when the owner has not answered
it for 2.4 s although the coordinator still hears that owner, and from then on at once.

## Measured

Three local nodes of 256 MB on a shared machine with a load average of 30 to 44, so the times are only rough.

| Case | Runs | Late | Worst lag | 0.2.0 |
|---|---|---|---|---|
| 1 million a second for 20 s | 2 | 0 | 3.3 and 3.9 s | 1.0 million late, 14.5 s |
| 300,000 a second, 20 s down | 4 | 0 | 27 to 29 s, and none by the run's end | 4.95 million late, 31 s. In another run a node stopped answering, for a cause that was not recorded. |

Those runs were of `25be03b`.

## Running out of heap on the queue

At `3aae9c6` all three nodes ran out of heap after their restart in the second case. The first guess was G1's regions: a batch of 600 KB takes a
whole one, and one run with regions of 4 MB passed. Heap dumps showed that this only made it worse. Admission counted the backlog, which was the
smallest part of a node's 256 MB:

| Held by | MB | With the rest of their regions | Bound now |
|---|---|---|---|
| loops prepared for six windows | 87 | 131 | Two passes' input for all windows. Bounding passes left one for each window, if the latest came first. |
| a superstep's messages | 33 | 33 | They follow the pass. |
| 25 batches that waited in their owner | 14 | 25 | A 16th of the heap, asked on the network's thread. |
| the backlog | 6 | 11 | As before. |

Bounded passes alone made both cases pass, also with `--memory 400m`, whose heap is 114 MB. Batches of 16 MiB still ended such a node. A limit of a
twelfth of the heap was tried first, and with batches of 9.6 MB a node died: three were in its backlog, and five more copies were coming or going.
The limit is now an eighth of the heap beyond 68 MiB. Batches of 5.7 MB at `400m` and of 16.6 MB at `900m` then passed, with and without an outage,
although slowly, since about one fits in a node at a time.

Another collector for small heaps would end the waste in regions, and was not tried. The limits are separate shares and not one account. With those of
reads and exports they add up to more than the heap, so these runs are evidence and no proof.

## Stragglers taken for a queue

On five local nodes with batches of 20,000 links, a killed worker cost 5.4 to 6.0 s, although the cluster had recovered in half a second. With batches
of 5,000 it cost 1 s. One batch that straggled in half a second before the close was 5% of the last second's links, so it counted as a queue, and a
queue may also be stuck in the lost node for a client's time-out of 5 s.

For a node that is merely silent we kept that. A crashed node refuses connections, and holds a request only if its machine then goes silent too. So while all
silent nodes are known to have crashed, only input that was logged after its window was due counts as a queue. What this gives up is a queue that ends at just
that moment, and runs into the machine of a crashed node as it shuts down. Our first attempt forgot that a report is up to a round old, and one seed of three showed it.
