# Two old disks outvoted a whole third, and the one rule for sealing

Found by the tester of storage and metadata (a model), on real processes.

## How it showed

On three nodes, `ledgers/` of two was put back by a few seconds. The third was up and whole. A window was published with 282 of 300
acknowledged links, with no error, and `fully_replicated` was true.

## Cause

Sealing was BookKeeper's recovery, told through a lowered ack quorum to want two denials. It stops at the second, whatever the third
copy would say. It also has one word for "I never had it", "my disk is empty" and "my disk is old".

## Fix

`Sealer` replaces that recovery, and `SealRule` is the only place that says when a ledger may end. `StoreGeneration` lets a disk know that it is old or empty.

The first idea was to take the highest last entry of any copy. That is wrong at the edges: a crash can tear a large entry and keep a small one
behind it, so the highest entry may lie beyond a hole. The seal therefore walks on from the last entry that is known to be confirmed, and asks every copy for each entry.

The second idea was to let any copy without entries answer "I do not know" after a start. It needs nothing stored, and it can block for
good. While nodes are being killed, a writer moves to bookies that are already dead, and all three of a last fragment may then be blank by right. So the store has to know
that it lost something, which takes a witness. A number that it raises together with the catalog is one, and works in both directions (see `old-metadata.md`).

"Given up" by the coordinator was not enough either. At a start of all nodes it gives up a node that is two seconds late, which is just when disks have
been swapped. A bookie that has run since before it got a ledger cannot have been rolled back, and now says so with its denial. With one such denial among two,
the seal goes on at once, so a failover is as fast as before. Without one it waits 20 s for the third.

BookKeeper has an error code for "unknown", but version 2 of its protocol throws on it in the client. The three kinds of missing entry use three codes that it does carry.

## What nothing can tell apart

- Every copy and the catalog going back in time together. That is a cluster on which the later writes never happened.
- A store that has lost only what came after its last generation (2 s at most), or the end of one file, and a store that never got those entries. This loses entries only
  if it hits every copy that answers: two while the third is silent for 20 s, or one while the others are gone.
- A read error that lasts 20 s and then passes, and one that stays.

## Tests

`ForgetfulDisksTest` and `SealRuleTest`. In `BadDiskTest`, one case expected a seal from one sound and one empty copy while the third node was down. The rule
forbids that, so the case now starts the third node before it expects all entries.

## Cost

- With one disk empty or old and another node down, seals wait for that node. Before, they went on, and were right only if the remaining copy was sound.
- After a start of all nodes but one, ledgers with a copy on that one are sealed 20 s later.
- A bookie that is silent while the coordinator still hears its node delays a seal by a second.
- A node whose store is changing makes one write to the voters and two syncs every 2 s.
