# State that explains a component, in 48 bytes of heap

Analysts need members, paths, rankings and history for any kept window. The heap allows 48 bytes for each account, and a
table row of three fields costs about 40 with its index.

## Two fields for everything hot

A root needs a size, a label and a list of children. An attached account needs a parent and its merge. A second table
for roots of several accounts would, on paper, cost 54 bytes an account in a graph of pairs. So one field holds the label
or the parent, and the other packs a kind, 34 bits of size and a 28-bit archive row. A row of zeros is a component of
one, so inserting needs no write. The table's own history hides later parents, so no row stores a window.

Measured on payments: 39.9 bytes at 11 million accounts, 44.8 at 20 million and 40.2 at 27 million. It moves with how
full the index is. With only 21,000 accounts in each of 1,600 partitions it was 48.0.

All else is in archives: 48 bytes for each merge, and 16 for each group, former ring and change of size.

## The link travels with its edge

An edge carries its link: two addresses, the time and the kind. The other way is a reference to the partition that
received the link. That makes edges 16 bytes smaller, but needs either another message for each merge or an archive of
every candidate link, which would grow with links. Neither was built.

## Members, without a walk of single steps

A giant's root cannot store a row for each child, so each partition stores its own newly attached accounts side by side,
and the root stores one pointer to each such group. Each pointer also says how many members lie behind it. A reader can
therefore open exactly the branches that fill a page, all in one round for each level. A page of 1,000 members of a giant
took 8 or 9 round trips, and its cursor had 51 characters.

## Paths

The latest hook between two accounts is the one that joined them, so its link is on their path, and the two sides are
smaller problems. All open problems share each round trip.

| Graph | Links in the path | Round trips | Time in one JVM |
|---|---|---|---|
| payments, giant of 5 million | 8 to 22 | 16 to 26 | 1 to 2 ms |
| uniformly random, 8.6 million accounts, 100 windows | 316 to 1,115 | 58 to 107 | 11 to 75 ms |

## A wrong guess about history

The first version of a ring's history showed each merged part with the link of its own hook. The property test asked
that the link touch that part, and failed for all 36 cases. A root is often hooked by an edge that it inherited from
another root, hooked under it in the same window, so the link starts in that other part. The forest was right, but the
explanation would have misled an analyst. History now searches from the part towards the root, and reports the first
link of that window on the way. For 100 merges into a giant that takes 12 round trips in all.

## Rankings

A scan of 100 million rows cannot answer in 100 ms, so each partition keeps a count and a linked list of roots for each
size. Entries are never removed: a reader skips those whose root has grown or been attached, and stops when it has found
the count. At 11 million accounts, with one thread answering for all 40 partitions, the top 100 took 7 to 13 ms by size
and 17 ms by growth.

## At 100 million accounts

Payments, 44 windows of 4.8 million links, 40 partitions, one reading thread in the same JVM and no ingest meanwhile. The
heap held 42.2 bytes for each account. Each read ran twice; the first run was cold.

| Read | First, ms | Second, ms |
|---|---|---|
| top 100 by size | 24 | 15 |
| top 100 by growth | 26 | 21 |
| 1,000 members of the giant (44 million accounts) | 43 | 1.4 |
| its latest 100 merges | 102 | 19 |
| a path across it, worst of five | 5.5 | 8.6 |
| export of all labels | 14,200 | 17,400 |

That export is 5.7 to 7.0 million rows a second. The random graph above, whose trees are deeper, gave only 2.6 million,
because every page climbs them again. Reaching 5 million there needs several parts read side by side.
