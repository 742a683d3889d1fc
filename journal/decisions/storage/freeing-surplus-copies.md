# When a node may free a copy

## Problem

[Absences filled the disks](../../bugs/storage/surplus-copies-fill-the-disks.md). But the [proof of sealing](sealing-on-one-witness.md) leans on what a bookie remembers, and a move leans on what its target holds.

## Options

The last was built first, and the third [on top of it](../../bugs/storage/surplus-copies-fill-the-disks.md).

| Option | Against |
|---|---|
| Take the node out of the index with the move, and let the collector delete what is not listed | Step 2 of the proof needs a node to stay listed. And a copy on its way to a node is not listed yet either. |
| Delete the file once the record no longer names the node | A move back to it may just have seen the file, or filled it, and is about to name the node again. Its old holder would then free a true copy. |
| Give each copy back to the node that returns, and free the stand-in's | It keeps the disks even, but the record does not say who stood in. It needs the same freeing anyway. |
| Withdraw the copy, raise the record's version, and then delete | Chosen. |

## The rule

A node frees its file of a ledger only like this (`SurplusCopies.free`, `GuardedBookie.free`):

1. It has read a record, at version v, that is closed and names it in no fragment.
2. It withdraws its copy, which from then on shows no entry and takes none. It also stops being a witness for the ledger, and refuses its writer, for the rest of its run.
3. It writes the same record again, on the condition that the version is still v. If that fails, the copy is as before.
4. It checks that the catalog is not older than its store, deletes the file, and only then takes entries of that ledger again.

## No seal misses the file

- A closed record never opens again, and its end never changes. A seal that is still under way holds an earlier version, so its write fails whatever it is told.
- The seal that closed the ledger may rest on this node's fence alone (steps 4 and 5 of the proof), and the fence goes with the file. This run refuses the writer by point 2. Every later run does so too, since the node stays in the index.
  A node that was never listed was never among the writer's nodes.
- The file of an open ledger stays, even if its writer has left the node. The writer may come back to it.

## No move misses the file

A move reads the record, makes sure that its target has the entries, and writes the record on the condition of the version that it read.

- If it read v or less, only one of the two writes succeeds. Either the move fails, or nothing is deleted.
- If it read a later version, it asks the target after the withdrawal. So whatever the target shows or takes is in a new file.
- If the node crashes before the deletion, the file is still whole, and the next run begins again at point 1. If it crashes later, the journal may put some entries back. Those are true entries, and a new holder checks all of its copy anyway.

A reader with an old record finds nothing there and asks the other copies. If none has it, it reads the record again.

## What is kept a while

| File | Until |
|---|---|
| Of a ledger with two copies in one zone and none in this node's | that has ended. The copy may come back, and then nothing need be sent. |
| Of a copy for which another node stands in | that node has given it back, or found that it cannot |
| Of a ledger from before 0.5.0 | this store has returned its strays |
| One that no start and no message has explained | it has not grown for ten minutes. It may be a move under way, which freeing would fail. Safety does not rest on that time. |

A node that was only paused or cut off has no start at which to look. So a move now asks its old holder to look too. Moves by 0.5.0 do not, and the background check finds those.

## The second reader

It agreed with the argument, and remarked on two things. Neither was changed.

- A move takes its target's old file on the first and last entry, and the old holder may free its own before the target has read all of it. A hole in that file then leaves two copies until the check fills it, as on any damaged disk.
  `fully_replicated` is false during that check. Keeping the old holder's file would not help, since repair reads only from the nodes that the record names.
- Each move leaves a request in the index of the node that is away. They go when it returns or is replaced, or when its retirement ends.
