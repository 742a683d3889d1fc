# One boundary round a job's code

## The problem

Anything that escapes from a fiber stops the node, which is right for the engine's own bugs. A job fails alike on every node, so
the same rule stopped whole clusters. Three places caught a job's failures, each with its own list of types. Totals were folded
in four more places with no catch at all: between threads, between nodes, between partitions at the finish, and in the coordinator.

## How the places were found

A list of places would go stale. `JobBoundaryTest` runs a sound window in the simulation, and records each distinct engine stack
under which the job is called. There were 17. It then throws four kinds of throwable under each. With the cases for queries,
59 of 73 failed before the change: the node stopped, or the status lacked the cause or was as long as the job's message.

## Options

| Option | Verdict |
|---|---|
| Catch everything at the top of an attempt | It would hide the engine's bugs, whose state cannot be trusted, and it misses the coordinator and queries. |
| Wrap each function of the job once, when the plan is built | A wrapper does not know its window or superstep, and adds a call for each message that is combined. |
| One class, `JobCode`, entered once for each turn, fold or query | Chosen. It catches `Throwable`, since other JVM languages throw checked exceptions freely. |

The coordinator needed care. Its batch must stay in place when the fold fails. Otherwise it would start the same windows again in
the same epoch, on state that already holds them.

## What surviving costs

Catching a `StackOverflowError` was not safe, although 0.2.0 did so. The overflow strikes in the deepest call, which is often inside
a table. `StackOverflowTest` makes each write with less and less stack, and found that a published key was gone from the index
after the roll-back. An index that is cut short while growing would lose keys too.

We also expected a half-written undo entry to roll zeros into a published row. The sweep could not produce that, even with room in
the log, so that write was reordered on reading alone, and so was an archive's append.

Restoring the partition from its journal after every such error would cover all of these, but would make earlier windows unreadable
at each retry. So the rule is that **a write to state takes effect in its last step**, and any new layout of state must keep it.

## Two tests, read again

`LargeClusterTest` allowed up to three plans for the return of 15 nodes, with a comment that a node "may be dropped". On six seeds,
four dropped a healthy member. A node that alone cannot use storage for 6 s is dropped, but the count included the 30 s in which
others lacked their copies too. The last to recover was so dropped at once, and on one seed its ban split the return into two plans.
Only rounds alone count now. Our first guess at the strict form, exactly one plan, was wrong: a second evens out the partitions,
as the manual says. The test now checks each plan's members.

`ResizeIT` was right to stop expecting windows with two of five nodes down, since the guarantees had said "may wait" from before.
But it had also stopped its load, so it did not show that waiting loses nothing. It now kills the second node under load, stores a
token, starts both again, and checks every window.
