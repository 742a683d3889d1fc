# One directory from a drill's copy beat two sound voters

Found by the tester of storage and metadata (a model), on real processes.

## How it showed

A stopped cluster was copied, and the copy was started three times. Later one node's directory was put back from the copy. Its metadata won at the boot gate, and a sound
node deleted 52 of its 77 ledgers.

## Cause

The gate takes the highest position among voters of one identity. A copy has the same identity, and each of its starts raised its epoch.

## Fix

The metadata holds a `Lineage`, which voters compare at the gate. A voter whose history has parted counts as down, and stops if most voters are on the other side. An empty voter
that sees both sides without a majority waits.

A chain of random names, one for each start, was the first design. It had two holes.

- A log may end in a name that was proposed and never committed, which would brand a sound voter as a fork. Each change is made from a value that was read, so a history proves
  only the value before its last.
- An original that runs on without a start adds no name, so the copy looks like its future. The voters therefore also count beats on the last name.

A running voter's tree lags its log, so a lineage is sent with the position at which it was seen, and compared by that.

What stays open: the copy's directory on a node that does not vote is judged by its store's generation alone, and a list of nodes that was changed in the copy still spreads by its version.
If the original has not run since the copy was made, the copy is its future, and nothing could say otherwise.

## Tests

`ForeignDirectoryTest.aVoterOnTheDirectoryOfACopyThatHasRunOnStops`, and `LineageTest`, which also checks that no two states of one history count as parted.

## Cost

Each voter writes up to 13 KB to the metadata every 10 s.
