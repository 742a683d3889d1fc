# What retractions still leave open, and why

None of the options below was built, so there are no figures.

## `earliest` after a rebuild

A link that joined stays the earliest between its two sides whatever else is removed. So an untouched ring could keep its paths and its history.

| Option | What is in the way |
|---|---|
| Join the live forest's hooks first, marked as such, and the stored links after them | It changes the loop's messages, which takes two releases. The last window's links reach the second forest before a later pass may displace their hooks. Histories would still lack their windows and parts. |
| Keep the old forest for readers | The next rebuild uses its rows, and under expiry that may come within the hour. |
| Have a reader sort a small ring's stored links by time | The store keeps no direction. Each partition would have to file its hooks' directions before a switch, for good. This needs no new message in the loop, and seems the best next try. Large rings would stay as they are. |

## An expiry's window while the cluster is behind

Its `until` does not depend on the backlog, and `window` truly says where it shows. To fix that window too, a cluster that is already late would have to hold it for a whole repair or rebuild.

## A link that is dated ahead

`until` must be past every matching link that was acknowledged, and no later request may get an earlier one. Together these make later retractions wait. Only refusing more requests would shorten that.

## A change without a key

Its node checks that the client still waits, and then forwards it through a failover of up to 6 s. A client that gives up meanwhile can have a later change overtaken. That is by reading. A check at each try would only narrow the gap. Closing it needs a version of all ordered input, on which busy senders of tags would keep failing each other. [Places in a line](../../bugs/ingest/given-up-change-landed-later.md) have since closed it without that.

## A large `seen` that splits nothing

[The reasons](retractions-at-size.md#an-expiry-that-removes-no-joining-link) still hold.

## Full collections beside long paths

A script that counts them finds 33 to 37 on a node of 450m. In one run all 33 came in the first 10 s, and in another 35 of 37 came before the first path was asked for. So they come from loading 1.2 million links with kinds of 64 bytes.
Each took about 50 ms, and left under half of the heap in use. That cost of loading was not changed.
