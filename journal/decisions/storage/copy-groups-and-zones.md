# Where copies go: few groups, drawn from one line

## The problem

Copies were placed at random, on different hosts. With 3,200 open ledgers on 200 nodes, nearly every pair of nodes shared one. So by arithmetic three nodes that were late after a
power cut held up the start about 80% of the time, and a rack always did. No option said which nodes fail together. `sealing-on-one-witness.md` mends this while the third copy keeps running, but after a start of all nodes nobody is a witness.

## Options for the groups

The odds are arithmetic, and `CopyGroupsTest` bounds those of the last row by drawing 3,000 starts. Only that row was built.

| Placement | Groups | 3 of 200 missing hold up a start | 10 of 1,000 | Flaw |
|---|---|---|---|---|
| At random | any | 80% | 80% | |
| Disjoint threes | n/3 | 3% | 9% | Needs special cases for a remainder and for zones of unequal size, and those make the load uneven. |
| Sliding threes over a ring | n | 6% | 17% | Spans zones only if they are equal. |
| Points on a line | n/3 to n | 3 to 6% | 9 to 17% | Chosen. |

The line is systematic sampling: the nodes lie side by side over a length of three, zone by zone, and a ledger takes the nodes at t, t + 1 and t + 2. One rule gives even load, different zones
and few groups, for any sizes. It gives the disjoint threes by itself when the sizes allow. Hosts stand in for zones where there are none.

The price is that a lost node's ledgers are made again by two to four neighbours, and not by the whole cluster. That was not timed at size.

## A group with a member that is out

My first plan was to draw again until a group is whole. On five nodes with one down, two nodes would then get every ledger and two only half. So the group is kept, and another node stands in.

That wears the groups down. At 1,000 nodes a ledger stays open for over an hour, and each failure moves about 48 of the 6,000. So each holder looks at its open ledgers now and then, and seals those that are outside the groups. It does not while more than
one node in twenty is out, since the successor would often be outside too. Asking the writer to move instead looked cheaper, but BookKeeper's client moves only away from a bookie that it takes for failed, and allows 16 moves.

## Where the zones are kept

The list of nodes was the obvious place. But each change of it is a version that every node must adopt before it may touch a ledger, so a first start of 1,000 nodes would have been 1,000 versions. One shared value would have had them race for it. Each node
now creates one empty znode beside its index. The read that already follows the list shows when those change, so an idle node pays nothing.

## Half-given zones

I first let zones take effect only when every node had one. Then one node that is added without `--zone` would undo them for all new ledgers. Letting them take effect at once is as bad: the first node with a zone would get a copy of
everything. They take effect at three quarters. For the same reason a zone of which under half is up gets no preference.

## Spreading out again

No leader does it. A node that shares a zone with another copy moves its own, and the record's version settles a race. Both nodes work through their lists in random order, so they rarely copy the same ledger.
A former holder is preferred, and if it still has the fragment's first and last entry, nothing is sent: otherwise a zone that was away for over a minute would have stored all its data twice.

Copies that wait for a zone that is down do not count as being repaired. If they did, every surviving node would show as recovering, and the dead zone's nodes could not be replaced.

## All three copies in one zone

I had ranked "not slow" above every rule about zones. A random run of the simulation then stalled for good with one zone paused. Nodes that return count as slow until they have passed a trial. So with one zone just back and another cut off,
a writer put all three copies in the third. The real store chose in the same order. It would have spread them out later, but a second loss in between is just what comes with a flapping network. A slow node now beats a third copy in one zone.
