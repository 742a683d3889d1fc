# How the Java client knows its mark

## Problem

A named writer says how far it has come. A program that uses the Java client says nothing: it calls `send`, or `write`. The client had to become a writer with no change
to such programs, and keep what its automatic holds promised. Those began after 4 s of delay, and until then the cluster's guesses for plain senders covered the client. A writer gets no such guesses.

The hard part is what the client cannot see. While `send` blocks, the program's own queue fills. At the verdict nothing is unanswered, and a mark that then jumps to the present makes that whole queue late.

## Options

Only the last was built. The others failed on paper.

| Rule | Against it |
|---|---|
| The oldest unanswered link, or the cluster's time less the grace | The queue above. With no grace it also fails with no fault, for the links that were made during a send of 10 ms. And a sender with a straggler in every batch keeps the oldest window open for good. |
| The same, and an answered batch keeps its place for a second | A second more for every window. The goal leaves 0.3 s. |
| It keeps its place for the grace | That doubles the grace when nothing fails. |
| Follow the links' times, however old | A program that is always 30 s behind, or a replay of an old file, would set the lag for everybody. |
| A clock for each batch, which shows where the program would be had it never waited for us | Chosen. `Progress` has the three states. |

In steady traffic no body is read: the mark follows from when batches came and went. Times are read only after a delay, or when a window is due and a batch may hold links for it.

**The least slack is 50 ms.** With no grace, a link could otherwise be late between the program's clock and the call. It adds 50 ms to every window. The thread that sends marks also
notices when it has overslept, as after a collection of garbage, and counts that as a delay of the program. We tried no other value.

**A full cluster** gets room only when a window closes. The grace behind a refused batch would keep an earlier window open, and wait for room that only its close frees. So after a 429 only the
batches' own links count. The rule for plain senders had [met the same](../closing/closing-by-delays.md).

**Each thread may have its own queue.** After a verdict the clock stands until that thread comes back, for a second at most. Fresh links from another thread prove nothing. So a pool whose
threads fall idle after a failure costs up to a second more than a thread for each batch, or a `LinkWriter`.

## Wrong guesses

- **A queue is over once its median link is within the grace.** A seeded test with links out of order failed in 3 of 200 runs: the last seconds of a queue were passed. The clock now follows the median
  until it is within a second of the present. The price is paid by a program whose links are always 1 to 5 s old: for 10 minutes after a delay, windows wait that much longer.
- **Answered batches can be kept until they are forgotten.** With 5 s of grace, `ingest` would have kept hundreds of bodies of 2 MB. Only a queue of setbacks is kept.
- **The writer's calls are calls like any other.** They were reported to `onRetry`, and a program that throws from there ended the thread that sends marks. They no longer are.
- **The cluster's time never goes back.** It does when a wrong clock is corrected, and the mark then stays ahead and keeps nothing open. The client now ends such a writer, and registers another.
- **The registration must be waited for.** A batch that waits for it is owed nothing by any rule, while a plain one is. Even half a second was [too long](../../bugs/closing/late-before-the-writer-is-known.md).

## Checked

Five nodes on four busy cores had windows of 500 ms, no grace and no waits for plain senders. Two Java programs made 1,000 links a second into a queue of their own, one through a `LinkWriter` and one with blocking sends.
Beside them, three writers over HTTP kept the default timeout, and four registered, sent a link at the very start of their first window and ended, over and over. The faults were pauses and kills of one to five
nodes for up to 15 s, a hunt for each new coordinator, and stuttering. In two runs with 30 such faults, none of 1.28 million links from Java, 3,371 from the three writers and 1,697 from the short-lived ones
was late, and no writer lapsed. The outside checker's `mixed` passed with one-second windows and no grace: 160,114 links waited past their window's end, and none was late. So did ten network cuts, with 96,981 such links.

A third run ended with four nodes gone for good after a pause. They had stopped logging at the moment when the shell that started the test ended, which sends stopped processes a SIGHUP. We infer
that as the cause: started in a session of their own, the nodes came through the same faults.
