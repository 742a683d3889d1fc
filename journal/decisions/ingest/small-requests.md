# A request of five links for a fifth

**Problem.** Such a request cost as much as 300 links of a large batch, so 5,000 producers overwhelmed five nodes. The profile was flat. Of 3.3 ms on four crowded cores, HTTP's threads took 0.73,
fibers 0.70, bookies 0.46, compiling 0.43, the ledgers' client 0.21, the network 0.19 and compute threads 0.14. The largest frame was the switch between threads.
So the number of steps had to fall, and not the cost of any one.

## The design

Nothing waits for a timer. Whatever comes while a step is under way shares the next such step, so a lone request is not delayed.

| Step | Before | Now |
|---|---|---|
| HTTP | Jetty's request and a thread | A body of up to 6 KiB that arrives whole is decoded from the connection's buffer, as small lookups are. |
| To the key's owner | A fiber and a call for each | One call for each owner at a time (`Forwarder`). One that takes over 25 ms holds up no further ones. |
| Judging | A fiber, and two hand-overs to compute threads | One turn for the group (`GroupJudge`) |
| Journal | A record for each | One record for each partition at a time, with all verdicts, and the rows as one batch (`InputWriter`) |
| Bookie | A write to its journal and an answer for each entry, and the first of a burst had a sync to itself | One of each for a burst |
| Preparing | Woken for each, and copied the list of all earlier batches | At most four times a second for a trickle |

**A group handles only the plain case:** a new key at a partition that is ready. The owner sends any other back, and it goes again by itself, the old way. So repeated keys,
restores and failovers needed no second logic, and cannot make a group wait. A stalled journal can, for 250 ms.

A batch whose body comes later than its headers gets a thread, although a lookup would wait for it in place. A batch holds windows from its first byte on, and that wait would hide it.

## What each change gained

Five nodes and the client shared four cores of a busy machine, with 1,000 producers at full speed, and one run each. The figures are µs of the nodes for a request.

| | All | Compiling | HTTP | Ledgers and bookies |
|---|---:|---:|---:|---:|
| Before, with 200 producers and a quarter as many requests, and so not strictly comparable | 3,270 | 426 | 701 | 677 |
| Gathering, with the bookie's bursts and the preparer's pause, which were not timed apart | 955 | 208 | 259 | 174 |
| No thread | 612 | 190 | 36 | 162 |
| Lost: past 320 records a second for each core, write in rounds of 25 ms (`544d9950`) | 610 | 197 | 37 | 150 |
| Lost: after a record of three or more, gather for three more syncs (`eec1dfa3`) | 611 | 198 | 40 | 131 |

I expected the last two to halve the ledgers' share. Longer rounds would gather more, but a node cannot tell many slow producers from a few that each wait for their answer, and would slow
those down many times.

## Against 0.4.0

Five nodes had eight cores of an idle machine, and the client had others. The two releases ran in turn, three times, and every answer was exact. `2dd123a0` got five times the requests at full
speed, so that both had about as long to warm up.

    windlass bench cpu --no-stages --batch 5 --producers 1000 --links 1000000 --windows 4 --warm-up 2 --cluster-option=--memory=4g

| | 0.4.0 | Now |
|---|---|---|
| 1,000 producers: µs a request | 1,384; 1,298; 1,854 | 317; 256; 289 |
| p99, ms | 466; 477; 707 | 145; 98; 117 |
| 5,000 producers: µs a request | 1,382; 1,324; 1,939 | 293; 251; 276 |
| p99, ms | 4,477; 4,375; 6,758, with a quarter repeated | 524; 424; 581, with none |
| A fixed 1,000 a second: µs a request | 6,347; 5,366; 5,702 | 5,356; 4,931; 5,301 |
| p99, ms | 80; 240; 164 | 108; 44; 99 |

The medians give 21% and 20% at full speed. Other tenants took some of the host in all runs but 0.4.0's first and the new build's second.

**At a low rate there is next to no gain.** A partition then gets a request every 40 ms, so nothing is shared, and each still wakes about twenty threads. Those runs were also so short that the
code was cold. Only one journal for each node, in place of one for each partition, would share more there. That would tie a key to a node, and give up handing over single partitions.
