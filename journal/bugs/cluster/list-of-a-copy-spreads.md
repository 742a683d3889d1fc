# A copy's list of nodes spread through the cluster

**Found by** the fixer of storage (a model), from the code.

**How it showed.** A copy of a cluster replaced a voter in a drill, and one of its directories later got into the original. Its list had the higher version, so all
nodes took it and saved it. The voter that the drill had replaced stopped, and said that its data was no longer needed.

**Cause.** Nodes tell each other of lists, because voters that change cannot ask the metadata. A list was believed for its version alone.

**Fix.** A node now says whether it has its list from running voters, or only from a disk. One from a disk is taken only by a node that has no past, by one whose own list
announces a change, or once as many peers as make a majority of the voters offer it. A node whose list the voters have never stored exits with 78.

Each of the three is needed. Voters that all crash during a change have only their disks. And one of three voters whose `nodes` file is old or damaged keeps the other two
from ever running. Comparing lineages would not do, since a voter that was down lacks the same links as the original.

**Tests.** `ForeignDirectoryTest.theListOfACopy…`, and `aVoterWhoseListIsDamaged…` for what must go on working.

**Cost.** A list that one voter alone has on its disk no longer reaches voters that have missed the step's announcement too, until they have a quorum.
