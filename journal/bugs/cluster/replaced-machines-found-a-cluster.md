# A node with a new disk began a second cluster with two replaced machines

Found by the tester of the operator's tools (a model), on real processes.

## How it showed

Nodes 1 and 2 of three had been replaced, and their old machines emptied and booted again. Node 0 then got a new disk. It was ready within seconds, in a new cluster, where it
acknowledged links and denied a published window. The real nodes 1 and 2 ran throughout.

## Cause

Three empty processes with the first list are exactly what a new cluster looks like, and they began one in 100 ms. The real cluster reminded silent nodes of its list only every 10 s.

## Fix

A silent voter is told twice a second, by the coordinator, or by the other voters while they have no quorum. An empty voter waits 2 s for that before it goes to the gate.

I considered keeping the former addresses in the list, and calling those for ever. That would also stop old machines that begin a cluster all by themselves, but it calls machines that may be
somebody else's by then, and forbids a new cluster on them.

What nothing can tell from a new cluster: enough emptied machines with the first list, while the real voters are down or cannot reach them. A replaced node's last line now asks for its service to be disabled.

## Tests

`BootGateTest.emptyVotersLeaveTimeToBeToldOfTheirClusterBeforeTheyBeginOne`, and the test of `new-disk-after-replacements.md` for the reminder.

## Cost

The first start of a cluster of three or more, and a start on an empty disk in one that was never changed, take 2 s longer.
