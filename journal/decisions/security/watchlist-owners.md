# Who may change a watchlist

In release 0.2.0 the role `read` could delete any watchlist. It could as well empty one with `remove`, or delete it and make another
of the same name. No other call of that role changes anything.

| Option | Why not, or why |
|---|---|
| Deleting needs `admin` | `remove` does the same harm. With that restricted too, analysts could not keep their own lists. |
| A new role for watchlists | All who have it could still delete each other's. |
| A separate set of names for each token | Addresses that colleagues share would break, and so would programs that follow another's list. |
| An owner for each list | Chosen. Reading stays open to all. |

The owner is the token's name, not its hash. Names are given by administrators, and replacing a leaked token under its old name
should not orphan its lists. The check runs inside the compare-and-set of the change, so it cannot race with a handover.

## Lists from before

Nothing stored says who made them. Leaving them open to all would keep the hole on exactly the lists that exist. Giving each to
the first token that touches it would let anybody take it. Locking them wholly would stop programs that only add. So anybody may add,
which loses nothing, and the rest needs an administrator, who can hand a list over.

Owners are stored beside the lists, not in them. All lists share one value of at most 900,000 bytes, and an empty owner in each of
1,000 lists would have added 4,000. A nearly full backup could then not have been restored. This way format 2 is 4 bytes longer.

One token can still fill that value. A quota for each token was left out, since one program may rightly keep all lists.
