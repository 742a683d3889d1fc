# What retractions still leave open, and why

## `earliest` after a rebuild

A link that joined stays the earliest between its two sides whatever else is removed. So an untouched ring can keep its paths and its history. [Rings of up to 10,000 now do](../../bugs/state/earliest-lost-in-a-rebuild.md). The other options were weighed on paper.

| Option | What is in the way |
|---|---|
| Join the live forest's hooks first, marked as such, and the stored links after them | It would serve the paths of large rings too. But it changes the loop's messages, which takes two releases. Each hook needs a read of the store in random order, and a mistake there would give wrong labels. Histories would still lack their windows and parts. |
| Keep the old forest for readers | The next rebuild uses its rows. A copy on disk would not do either: a later hook leads to a node of the rebuilt forest, so a path would cross a layer for each rebuild. |
| File the hooks in an archive that each rebuild sorts anew | Hooks that come during the rebuild would be out of order, and 0.5.0 refuses a new archive. |
| **File the links that joined in sets, and have the reader put a small ring together** | Chosen. The loop gets no new message, and a hook that is missing only makes `earliest` false. |

## An expiry's window while the cluster is behind

Its `until` does not depend on the backlog, and its window [now gets the time](../../bugs/state/expiry-later-while-behind.md) that it would have had. A rebuild lasts for as many windows as it needs, on time or not. Fixing its window would mean holding that for up to 30 minutes.

## A link that is dated ahead

`until` must be past every matching link that was acknowledged, and no later request may get an earlier one. Together these make later retractions wait. Only refusing more requests would shorten that. The interface demands both rules, and that none shows before its `until`. So this is no bug that could be mended.

## A change without a key

Its node checks that the client still waits, and then forwards it through a failover of up to 6 s. A client that gives up meanwhile can have a later change overtaken. That is by reading. A check at each try would only narrow the gap. Closing it needs a version of all ordered input, on which busy senders of tags would keep failing each other. [Places in a line](../../bugs/ingest/given-up-change-landed-later.md) have since closed it without that.

## A large `seen` that splits nothing

[The reasons](retractions-at-size.md#an-expiry-that-removes-no-joining-link) still hold.
One more way was weighed, and not built. A link that joined can go only if its hook's time is in a rule's range, which each partition could check without a message. But the rules are gone once they are marked, and all partitions would have to agree to skip the repair, which those of 0.5.0 cannot.
The rebuild costs time and room, and its labels are exact.

## Full collections beside long paths

A script that counts them finds 33 to 37 on a node of 450m. In one run all 33 came in the first 10 s, and in another 35 of 37 came before the first path was asked for. So they come from loading 1.2 million links with kinds of 64 bytes.
Each took about 50 ms, and left under half of the heap in use. That cost of loading was not changed.
