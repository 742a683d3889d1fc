# Health, status and the deny-list must not load the whole cluster

## The problem

All three were found by reading the code, and the counts are arithmetic.

- `/health` asked for the status, and the status of a healthy cluster made every node report. A balancer that checks 1,000 nodes every 5 s asked for 400,000 messages a second.
- `/health` was 503 on every node while copies were checked after a start, and whenever the coordinator was silent for 1.5 s. Reads worked in both cases, so a balancer made an outage of them.
- Every node that took links checked the deny-list's version twice a second, and a read that is sure to be current is a write to the voters: 2,000 a second at 1,000 nodes.

## Health

A node is healthy if its last coordinator had it at work, and a majority of the voters answers it now. The second is the round that every read begins with, so it is true just when reads can work.

I first wanted to require contact with a coordinator too, since ingest needs it. That fails on all nodes at once again, in a long election. So a node that has lost only its coordinator now says 200 and refuses batches, which clients retry.
A node's own copy of the plan could not tell whether it is at work, since members come and go without a new epoch. Directives now list the nodes that are left out.

## Status

`fully_replicated` must rest on reports from after the question, since disks are taken away on that word. So the answer cannot simply come from the last reports.

| Option | Extra reports | A call takes |
|---|---|---|
| Ask all nodes for each call | nodes times calls | a round trip |
| Wait for the next round | none | 125 ms on average, and up to a second at 1,000 nodes |
| Share probes, at most 200 reports a second in all | none from 50 nodes on | a round trip in a small cluster, and the next round in a large one |

The second is the plainest, but the Kafka source asks for the status on the thread that polls, up to ten times a second. I chose the third. `ProbesTest` counts the frames of bystanders among 50 nodes.

## The deny-list

The suggestion was to carry the version in directives. That is unsound as it stands: a directive can wait in a socket while its node is paused, so it proves nothing about the present. A lease needs a question and its answer, timed by the asker.
Echoing a stamp from each report would do, but puts both of a node's clocks into every report and directive.

So a node asks one voter, which gathers questions for a millisecond per five nodes and then reads once. That is at most 25 writes a second at 1,000 nodes. If the voter is silent for 250 ms the node reads for itself, as before.
It is still a write on the path of links, although a shared one, and a node that has had no batch for 6 s still waits for it.

## Later: no probes at all

The shared probes still let one poller make five nodes report ten times as often. A true `fully_replicated` needs a word from each node after the question, so a call must either ask or wait. It now always waits for the next round.
The pollers never needed that field, so they ask with `?recent=true`, and wait for nothing. The price is up to 250 ms for a plain call.

Eleven simulated cases failed at first, since they took a call for the status to cost no time. One struck its fault late and then sent links after their window was due. Another counted the standbys' reading too.
