# Taking links back: the design of retraction

Nothing here is built but the [link store](the-link-store.md) that it stands on. This entry says how to build exact retraction by the way that always works, a rebuild, as two parts that meet in one interface.

## The problem

The forest cannot be split. It has dropped every link that joined nothing, and one of those may be all that holds two pieces together once another is gone. The store has them now.
A retraction removes the sightings that match and lie before its `until`, which is the end of window U. It takes effect in a later window E, and the windows before E never change.

## The interface between the parts

Part A gives the loop `LinksLeft.next(step, limit)`: the next slice of this partition's links that survive a given batch of retractions, as (address, address, first time, kind). Part B turns slices into a forest, and says in which window
the batch takes effect. Both read one small table, `retractions`, which every partition has: a number, U, and E once it is known. B can start against the plain scan, `Sets.read` from a stored `Position`, which works today.

## Part A: retractions, tombstones and expiry

1. **Input.** A retraction is an ordered submission, like a change of tags, so it lands in partition 0 and in window U. Its id must be known before any loop has seen it, so derive it from U and the key. Until U is published, the list and a backup
   read it from partition 0's input. A cluster whose store is off or not complete answers 409.
2. **A fence.** `seen` needs each link's last sighting before `until`, and a link that is sent again needs its first sighting after. A merge across U loses both. So window U calls `Sets.fence()`, and no merge then takes runs from both sides.
   Runs already know their last window for the sake of backups, and need their first. A fence is state: it goes into the journal and the image, and keeps its own latest time, so that it outlasts the kept windows. It is lifted when its tombstones are written.
3. **Tombstones.** `Sets.remove(key, value, bytes, until, number)` adds an entry that closes the span before `until`. A value may then have several entries, ordered by their first times: closed ones, which name their retraction, and one that is open.
   A read in window W passes over a closed span if that retraction's E is at most W, and folds the rest. That gives "the first sighting that is left" with no further rule. A block's count has five spare bits, one of which can announce the new column.
4. **Who writes them.** For a pair, both owners, at both places of each end. For an account, its owner and the partitions that it has marked list the neighbours in slices. For `seen`, the scan does.
   One end of a link can be in two partitions with different sightings in each. Each of those can tell so, by the mark or by the foreign key. So such an entry that matches `seen` asks the other partition before it is closed. Connectivity needs no such care, since any part that survives feeds the forest.
5. **Purging.** A merge of all runs drops the spans whose E is no longer kept, with their tombstones. Tombstones count towards the share that starts such a merge, and the attachment is rewritten by the rule for repeats. So the disk levels off at what is alive, plus what was removed within `--keep`.
6. **Expiry** is partition 0 making a `seen` retraction at each multiple of `--expire-every`.

**A trap.** Today a run that is taken in twice does no harm, and `Replay.adopt` relies on that. With purging it does: a ledger that was not worth thinning may still hold a span whose tombstone has gone. So adopting must drop every run up to the attachment's window. The same holds for the runs in a restored cluster's first checkpoint.

## Part B: the second forest

1. **Passes without input.** No loop runs in an empty window today. A finish must be able to say that it wants another pass, the commit must carry that, and the coordinator must then run passes over the open window, paced, and leave some of its 1,024 for input.
2. **Rebuild the whole graph first.** A slice's links are already addresses, so they enter as edges and skip the look-up, which is over a third of the loop. At a guessed 1.5 µs each, 15 billion links on 400 cores are a minute of all cores, or five minutes at a fifth. That is well within 30 minutes.
   Limiting it to the components that were hit saves nothing for the giant, and small ones are better served by a search from the cut ends.
3. **Two forests over the same slots.** `Forest`, `Joins`, `MergeLog`, `SizeIndex` and the tags' counts take a generation, and the key index stays with the first table. While a rebuild runs, each pass hooks its new links in both, and a slice in the new one. That costs 16 more bytes of memory for each account, which the budget must grant first.
   Scan each link from its end with the smaller address, and take it only if its first time is before the rebuild began. Slices bring old links after new ones, so the new hooks are not the earliest, and replies say `earliest: false`.
4. **The switch** is one row that names the generation, written by the last pass of a window at or after U. Readers take it as of their window. An account that was retracted and has no link left is marked as gone in the new forest.
5. **Merges and splits of E.** Before the switch each partition counts its accounts by (old root, new root), and sends the counts to the old root, which stores its largest piece. `/merges` reads those. `/splits` goes through all accounts and lists the ones whose new root is another. Watchlists must compare labels too, since equal sizes no longer mean equal members.
6. **Freeing a generation.** Table rows are overwritten, and their undo logs keep the old windows. Archives only grow, and their rows are limited, so they need a way to start again that drops the old rows once those windows expire.

Retractions that come during a rebuild wait for the next, so several share an E.

## Order of work

| | A | B |
|---|---|---|
| 1 | fences and tombstones, against the model in `StoredSetsTest` | passes without input, in the simulation |
| 2 | the row, the endpoints and the table; pairs and accounts | a rebuild with nothing removed, which must change no label |
| 3 | `seen`, expiry and backups | the switch, gone accounts, merges and splits |
| 4 | the oracle in the simulation and the checker | members, rankings, paths, histories and watchlists |

## What is not settled

- Whether hourly rebuilds are affordable. Each writes every account's row, undo entry and hook again, which is about the cost of loading the accounts.
- Whether a search from the cut ends is quick enough on this store. One key's read unpacks a block of every run, and takes 40 to 170 µs. A search needs a read of many sorted keys at once.
