# Every rule for plain senders

These rules grew one bug at a time: see [closing by delays](closing-by-delays.md) and the entries named `late-…` among the bugs. They took 1,100 words of the manual,
and no user needs them to run a cluster, so the manual now has a summary and the full list is here. The list is closed. A sender that meets a case which it misses should
become a [named writer](named-writers.md).

**A link that is sent, or queued behind one that was sent, before its window is due is never late because of a failure or a refusal.** The client has to do
[its part](../../../docs/client.md#the-clients-part). A due window therefore stays open until the last such request can have arrived, and every node has then confirmed that it has dealt with
all that had arrived. Later windows wait behind it. Of the earlier ones, those wait that were not due when a delayed batch was made, since their links may be queued behind it.
Such a batch may use the room of the first open window from its first retry on. If even that is too little, it comes in [as far as the disks take it](../../bugs/ingest/behind-more-than-fits.md). Past that, the wait could never end. That window and those of the next 30 s then wait only for
batches that have links for them.

Nodes report the batches that they know of:

| A batch | Its window waits |
|---|---|
| is arriving at the [least rate](../../../docs/http.md#limits), or being decoded | like every due window, until it has been read |
| is waiting in a node | until it is answered, and as long again if that took from 0.2 s to a second |
| was refused with 429 | until a second after its retry is accepted, or for 6.25 s if none comes |
| timed out, or was refused with 503 | for 2.25 s |
| broke off, or was refused before anybody read it | like every due window, from its first byte until it has been read. If that has not happened within 8.5 s, the nodes are asked once more, in case it is still arriving |
| had no key, stalled, or was refused before the node could know its token | like every open window, for 2.25 s; not at all if the node finds that its token may not send links |
| came over a second old or took as long, so that more may be queued behind it | for the grace once more, and at least 2.25 s, also if its links are denied or it is the first repeat since the last plan |
| has no valid link, or mostly links for closed windows or from a fast clock | for what is queued behind it, as far as the [arrears](the-link-wins.md) go |

A queue that drains looks like a sender that is behind by its own fault. So a window waits for queues, and for prompt 503s, only as far past its
due time as the cluster may have set clients back. That *setback* is the time in which ingest was down (also before a new cluster's first plan, or on the manual clock) or pushed back, a call took over a second, or a retry was under way.
A node that stays away or keeps refusing raises it too, but past 6.25 s only while some batches come older than the grace. It runs down at a tenth of the clock's rate, and is gone once no batch has been older
than the grace for twice the grace. A cluster with no fault has none, and waits for no straggler.

A full cluster gets room only when a window closes. While it pushes back, it therefore waits at most half a window for a queue's next batch.

A node that has crashed, or has not reported for two [rounds](../../../docs/health.md), is absent. However long that lasts, a client may meet it for the first time. So every window waits for one
retry after the last moment at which a request may have been sent. That is usually the moment at which the window is due.

| The absent node | Adds to each window's lag |
|---|---|
| has a client port that refuses connections | 2.25 s |
| is silent, is starting, or refuses only its peers | 6.25 s, and with a short grace enough to reach 10 s after its last sign of life or the window's end, whichever is first |
| reports, but [takes no connection on its client port](../../bugs/closing/late-at-a-cut-client-port.md) | as for a node that refuses or is silent. Ports that have been closed for over 10 s add at most 10.75 s together, and 6.25 s if all are silent. |
| has been announced, and is not let in yet | 6.25 s for all such nodes |
| has come back | no more than the time for which it was away, from its return |
| has been retired | as much as before, or 6.25 s if it was well, for requests sent in the next 10 s |

**That lag lasts until the node is back or [retired](../../../docs/resizing.md).** The waits for several nodes add up, also if they fail one after another. So while one node after another fails, every 6 s or faster, windows wait until the bound. Of those that have been away for over 10 s, the silent ones count as
one, and the dead ones as [at most twenty](../../bugs/closing/wait-grows-with-dead-nodes.md). A node that returns while ingest is down is waited for from its return. If it has restarted, that lasts until 6.25 s after its start, since a machine without
power lets requests hang. A node that has been paused for 0.2 s or more as a window fell due takes a tenth of a second to read what has arrived.

A batch that has been delayed may head a queue, whose next batch may meet the absent node in its turn. A pause under traffic can therefore cost 17 s. While a node is absent or refuses,
a sender that is behind by its own fault looks like such a queue, and holds a window for as long as its batches keep coming. A delayed batch holds the oldest open window that any of
its links is for, since its sender may have merged a backlog with fresh links.

The waiting is bounded. A window closes 85 s after its end, so that it is published within 90 s. From half of that on, [no chain leads through a paused node](../../bugs/closing/silent-nodes-in-turn.md). Outages of 6.25 s or more do not count, and a queue that is seen also gets the [arrears](the-link-wins.md). With a grace of over 75 s,
the bound is 10 s past the grace. A sender that needs longer is a [named writer](named-writers.md).

All waiting counts as lag. A window's `retry_wait_ms` is the part in which it waited for nothing but clients. The coordinator stores the outages
and the absences with its lease, so the next one goes on from them and starts no grace again. If it keeps the plan, the change is no outage.
Time that the cluster's clock skips, as when a slow clock is outvoted again, is an outage.

The wait [after a pause](after-a-pause.md) was shortened later.

## On real nodes

At `03278548`, an outside check with plain senders killed a node in every window for 100 s, on five nodes of a busy machine. The worst publish lag was 84.3 s, where the same fault had given 116 and 117 s before.
That is one run. No link was lost or wrongly late.
