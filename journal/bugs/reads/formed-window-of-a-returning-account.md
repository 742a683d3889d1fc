# A ring dated from a window in which its first account was not new

**How it showed.** Seed 58 of `MixedRunTest` with caps: the history of a ring of two gave window 31 as its `formed_window`, but its older account had been there since window 12.

**Cause.** The account had once been retracted, so it exists only while it has a link. In window 31 a removal took its last link, and a new link named it. A repair runs before a window's links,
so the account went and came back within the window. Its new node was dated like that of an account which returns after a real absence. No reader had ever seen it gone.

The same mistake made it count as new when the main part was chosen. So if a new account became the root, the history dated the ring from that one, and listed the older account as a part that joined it.

**Fix.** `NodeTable.enter` looks whether the account was in the window before, in whichever forest was live then. If so, it dates the node with the window's repair, like that of any account which a removal has moved.
`RootRow.isNew` heeds that date. The `formed_window` is then null, since a moved account's first window is not kept.

**Other ways.** A null for every ring that formed in a window with removals needs no change to the loop, but under steady removals no ring would have a date.
Keeping the account in the forest until the window ends would make the repair wait for the window's links.

**A wrong guess.** The check in `SplitChecks` had an exception for this: an account that was retracted and named again in one window might count as new. It was the same bug, and the exception is gone.
The check now also refuses a date at which the ring's new accounts met an older one.

Windows that 0.6.0 has written keep their dates, until their ring is rebuilt or repaired.
