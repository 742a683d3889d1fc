# One record of the settings

**Problem.** [One node's options](../../bugs/cluster/each-node-read-the-settings-for-itself.md) could remove the whole cluster's links, and an option that was left out meant its default.

**Decision.** One value in the metadata holds the agreed settings and the *proposals*: each other value that some node was last started with, and by which nodes. A proposal that has all members
is stored once each has [confirmed](../../bugs/cluster/leads-on-settings-and-backups.md) it. While all agree, the record does not grow with the nodes, and a start writes nothing. Running nodes glance at it four times a second, or 200 times a second in all.

| Option | Why not |
|---|---|
| Refuse a node that differs | No setting could then change by a restart in turn. |
| Extend the voters' records, and read them at the start | In any start of all, the first node sees the others' old values, and would keep those until its next start. Nodes that do not vote would have no say. |
| Have a node exit when the settings change | Without a supervisor, a change would stop the cluster. |
| Put them in the coordinator's record | A coordinator of 0.5.0 drops fields that it does not know, and the link store must be decided before any engine starts. |

So the engine asks for its allowances at each use, and each loop is made from the plan that is in force. That is safe for expiry because only partition 0 acts on it.

**What holds meanwhile.** The value that removes least. For ids it is the stored rule: the first plan took the more lenient one, but one node's `--literal-ids` would then join rings through `null` for good.
A user's job keeps each node's own parameters, because they go with its jar, and `BuildGuard` already keeps such nodes out of one loop.

**The link store** changes the shape of the state, which a running engine cannot follow. A node that wants it marks itself as waiting, and the store goes on in the write that finds all members so. The node
takes its mark back before it starts its engine: once a coordinator shows life, or after a minute, so that a dead node cannot stop the rest. Safety rests on the marks alone.

**A new cluster** stores the defaults, and its first node's options are proposals like any others. Storing them would have let a slip on that node decide. It does decide the fixed settings and the link store.
The first link also needs a rule for ids, so until all nodes have started, the one on which the started ones agree holds.

**An upgrade** cannot know the older nodes' expiry: the first settings may be long out of date. Trusting them, or the first upgraded node, could revive a rule that had been lifted. So an upgraded owner
of partition 0 expires nothing until all nodes have been upgraded.

**`windlass cluster`** used to spell out every setting for its nodes, which would have undone a restore's settings at the next start. It now leaves out defaults that nobody named, and resumes from the nodes' own copies.
