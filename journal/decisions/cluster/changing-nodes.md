# Changing the nodes of a running cluster

## The problem

The list of nodes was configuration. It named the cluster in every greeting, sized the coordinator's arrays, gave the
voters their ZooKeeper members and told the ledger client where bookies are. Partitions could already move, with their
idempotency keys, and the copies of a dead node were already made again. What was missing was a way for nodes to agree on
another list, when any of them may come back with an old configuration file and an empty or old disk.

## What I chose

One versioned list in the metadata. Version 0 is the configuration, so a cluster that is never changed stores nothing new.
A step is first only announced. The coordinator's node carries it out with one conditional write, when the other nodes are
up and the newcomers have answered. So a mistyped address costs nothing, the order of announcing and starting hardly
matters, and a local cluster's supervisor can start processes from the list alone.

Only this design was built. The alternatives below were set aside on paper.

## Voters

ZooKeeper can reconfigure itself, but keeps its members in files and versions of its own, which the boot gate would have had
to copy and distrust as well. The gate already proves that a voter has every confirmed write, so I used it instead: on a
change every voter stops, and passes the gate with peers that have stopped too. Four answers of five leave the old voters
without a quorum. Two empty disks raise the number to five, which is just what growing from three needs, so `Poll` did not
change.

My first idea was only to give the id a new address and an empty disk. That is safe if the old machine is dead, or restarts
and meets the gate. One that was paused meets no gate, and its acknowledgements would count as its successor's. I thought
of a greeting on ZooKeeper's ports. Giving each set of voters its own server ids took a few lines instead. With the
old ids put back, `ElectorateTest` shows two voters committing a write with the help of the replaced one.

The price is a pause. In two replacements on a loaded machine, the surviving voters had a leader again about 3.4 s and 2.5 s
after the change.

## Copies

A node with an old list could put a ledger on a retiring node after that was found empty, or write to a replaced machine.
Waiting for every node to confirm the list does not cover a paused one. So the list is the value of a znode in the catalog,
and every change of a ledger's record checks that znode's version in the same transaction. Without that check,
`RetirementTest` finds new ledgers on retiring nodes.

At first a change of address only disconnected the bookie client. Stack traces in the logs of a secured cluster's first
start showed that BookKeeper, after a disconnect, takes whichever connection attempt ends first, even the earlier one. That
could be one to the old machine. I did not reproduce that case. The client's pool for that bookie is now closed and
replaced, which needs one of its private fields.

## What is refused

I meant to grow from one node, and to widen its ledgers to three copies. But a lone node that is started with its old file
on an empty disk has nobody to ask. It would found a new cluster under the old name and acknowledge links. From three
nodes on, the gate makes it ask. Backup and restore covers the small cases.

Cancelling a retirement that had begun was refused at first. That left no way out if the other nodes had no room, since
adding nodes waits for the step to end.

## A test that asked too much

To show five votes, I killed two nodes at once and expected windows to go on. The voters did go on, but a ledger that was
open on both nodes could not be sealed, which is the store's stated limit. The test now expects windows with one node down,
and only the metadata with two.

## Results

One run of all steps on five secured nodes from configuration files, with 2 s windows, 1 s of grace and up to 20,000 links a
second. They had twelve cores of a 32-core machine whose load average was 40 to 90, so the times are upper bounds. No link
was rejected, and all 170 windows had the number of links that had been accepted for them.

| Step | Until fully replicated | Worst acknowledgement | Worst publish lag |
|---|---|---|---|
| none | | 0.3 s | 0.3 s |
| add two | 33 s | 3.5 s | 8.2 s |
| retire one | 19 s | 1.3 s | 3.2 s |
| replace a live voter, which was the coordinator | 40 s | 8.2 s | 15.8 s |
| replace a paused voter, and wake it afterwards | 42 s | 3.7 s | 9.4 s |
| retire a dead node | 23 s | 3.7 s | 9.6 s |
| restart all six in turn | 84 s | 4.3 s | 14.3 s |

The first column includes starting the commands and the new processes. Replacing the coordinator is the worst case, because
an election of the voters and a takeover come one after the other. Handing the office over first was not tried.
