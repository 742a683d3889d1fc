# An outside checker whose history holds no links

## The problem

The checker must judge 30 minutes at tens of thousands of links a second, about 90 million links, while the nodes' clocks
may be wrong. It was written from the interface and the manual, before the product ran, and without reading its code.

## Decisions

**A batch is five numbers.** Storing every link sent would take about 2 GB at 24 bytes each, and every export as much again.
Instead the links are a pure function of the seed and the batch, and the verifier expands them again. A synthetic history of
90,000 batches and 90 million links, without reads, is 31 MB, and is verified in 52 s with a 2 GB heap on a busy machine. The
price: the history's version also covers the generator. Storing links was only costed on paper.

**An export is a count and a hash.** A label export's hash is the sum of `hash(account) * hash(label)`. Being a product, it
can be kept up in the union-find: a merge of any size is one subtraction and one addition for each side. So every export of
every window is compared at no cost that grows with the graph. The price: a mismatch names no row. Lookups do.

**Bounds instead of clocks.** A verdict was reached at some moment between a batch's making and its answer. From the order of
its own calls the checker knows which windows had surely closed by the first, and on the manual clock which may have by the
second. A verdict is wrong only if no moment in between excuses it. The cluster's time is used only when the run says how
wrong it can be. Outages are found the same way, as 10 s without any verdict, so it needs no word from whoever injects faults.

**Checking too little fails.** A cluster that answers 503 to everything breaks no promise of safety. So every window must be
read in full, and at most 1% of timely links may be refused.

## What it found

No run gave a wrong answer. What it found was delay.

- **The hold after an outage never ended.** With no fault at all, 45 s after the first start, every window was still held open,
  with a median lag of 8.5 s and 0.1 s once the load stopped. About 1% of the checker's links lag the watermark. Each one let
  into a held window renewed its quiet timer, and by then the next window was due. The checker's stragglers were meant to race
  with the close, not to find this. The hold now lasts only while due windows get more than 5% of the arriving links. With
  that, and a node lost for good, the median lag was 0.26 s and the worst 9.8 s.
- **A window's links streamed at about 10,000 rows a second**, while labels ran at 100,000 to 250,000 in the same run, at a load
  average of 200. The rule on coverage found it: the reader of every window fell behind the writers. It now reads four at once.
- **A node's return interrupted ingest again**, for a second or more, so each fault cost two outages.
- **One flipped bit kept a node from ever healing.** With a damaged RocksDB manifest the bookie's first start failed, and every retry
  on a fresh store at the same path failed on a lock that the process still held. The node neither stopped nor became fully
  replicated. It came from drawing the file to damage among all of a node's files, rather than the ones known to hold data.

## Its own mistakes

- On the manual clock its senders drained a backlog ahead of their own watermark, and 3.4% of timely links came back `future`,
  rightly. They now wait for the horizon.
- It counted the cluster's first start as the lag of windows that fell due before any load. It now begins when the cluster is ready.
- One paused node "exited by itself" with SIGHUP, in the second in which the shell that had started the run in the background
  ended. That fits the signal sent to a newly orphaned process group with a stopped member, and runs now get a session of their own.
- It made 50 batches and 100 reads a second at any rate. Pinned to two cores of a busy machine the short run passed, but took
  10 minutes. Below 5,000 links a second it now makes fewer requests, down to a fifth.

## Kafka and the lists

**Kafka needs no checks of its own.** "The offset is committed, and these links have dead letters" is a verdict, so it goes
into the same history, and a live source's watermark has the bounds of the wall clock. The checker of HTTP input then judges it
unchanged, but for the rule on outages.

**No account is denied twice.** An `add` that timed out may sit in a paused node and take effect after the `remove`. With a
fresh group each time, such a try only makes that one group doubtful for good, and a stale `remove` is harmless.

The first two runs through Kafka failed, with every published answer right.

- A paused source was gone after it was resumed, with no message. The shell that had started the run ended during that pause,
  which fits the SIGHUP above, but I had not kept the exit status. Now each log ends with it.
- At a load average of 350 the checker itself stood still for 10 s, and three batches reached Kafka 14.7 s after they were
  made. Their 451 timely links were late, as the manual says that they will be, and the rule on outages called that a
  violation. It now covers only batches that were in Kafka within the grace. The source had no way to know of the others.

## A second look at the rule on outages

The exception above, for batches that reached Kafka late, was made by the rule's own author after a failing run, in `b837dba`, whose
subject speaks only of documents. Somebody else has now judged it against the manual.

The exception is right in kind: no source can wait for a link that is not in Kafka. But the rule was weaker than the promise in three ways.

- It excused a link that arrived later than *its own time* plus the grace. The manual counts from its *window's end*, up to a window later.
- It applied only after 10 s without any verdict. One lagging partition, or one paused source of two, never made such a silence. Only
  the bound of 1% on refusals stood behind that promise, and CI turns that bound off.
- It covered only timely links, and not those that are older but in time.

Now no valid link may be late that was in Kafka before its window fell due. To lag one partition alone, the checker opens a
transaction in it. That needs no signal and no knowledge of which source reads it, and the abort tests one more promise.

At 5,000 links a second the strict rule passed, with 417,424 links that had waited past their window's due time. At 20,000, on one node,
148,266 links broke it. The source took a partition to have reached a time once two *accepted* links in a row had. Among late
links, two from a fast clock that were hundreds of records apart were neighbours by that count. The partition jumped to the
present, its backlog was late, and that made more such pairs. Two that really were neighbours did the same, as the manual
allowed. The rule does not excuse those either: a partition that can be made to skip its backlog holds nothing open.

## Nodes that come and go, and a restored cluster

**The checker asks the cluster who its nodes are.** A list of all URLs that will ever exist was the other way. But a destroyed machine
costs a time-out at each try, and two in a row would make timely links late by the checker's own fault. So senders use the members. Readers,
and one sender in ten, also use nodes that are only expected or have left, since those are the likeliest to answer from an old state.

**It is the operator.** `windlass cluster` starts a new node itself, and names its process only once it is a member, too late to kill it
as it joins. So the resize scenario ends the supervisor, and starts nodes as on real machines.

**A restored cluster is judged by the same replay.** Its reads go into the original's history, marked so that they take no part in the
order of windows or in coverage. It is then sent the next windows' links, since state can read right and still carry on wrongly.

The first backup after lookups were made faster hung its node for good: the page was read in a fiber, through a method that had just
become one for other threads.

## Two long runs compared

Release 0.1.0's longest check was 31 minutes on nine machines with TLS, at `e091a3d`: 68 faults, 18.6 million links and 149,325 reads, with a worst
lag of 38 s. The check of 0.2.0 had fewer faults but changed its nodes, and its worst lag was 109 s, after a power cut on all.

The coordinator's log accounts for it. Nodes were started 21 to 26 s after the cut. A leader came 24 s after the first, and a plan 15 s after that. In the next
27 s the plan shrank to four of seven nodes, as cold one-core voters were judged slow or unreachable while 600,000 queued links arrived. Those drops probably
cost more than they saved. We did not find out whether 0.2.0 is slower here, or the machines were.
