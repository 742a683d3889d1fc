# A history gave figures that it could not know

**Found by** the reader of the documents (a model), which admitted the sizes, and by an outside tester (a model), which showed them on a cluster.

**How it showed.** A part of 33,000 accounts lost 1,000 to a retraction, and the history still gave 33,000, so its parts added up to more than the ring. After a rebuild, `formed_window` was the arrival of whichever account had become the root.

**Cause.** Only roots' sizes are kept right. A read counts what is left of the parts, up to 32,768 accounts, and showed the stored size of the rest.

**What failed.** Without that limit the size was right, but a part of a million took 1.2 s in one process. Every history is counted once its partition has had a repair, so a giant's would take minutes, and clients give up after 4 s.
Keeping sizes right would have repairs take each loss off all the parts above it, which changes the stored state and the loop's messages. Release 0.6.0 only stopped saying `earliest` there, which left the number wrong.

**Fix.** A figure is right or null.

- A part that was not counted has no size. If its label has left the ring, it is named by its own end of the link. Before, that was the link's `src`, which is in the other part half of the time.
- `formed_window` comes from the era of the line's first root, and is null if that root was chosen anew or its account has left.

**A wrong guess.** I took `formed_window` for a fault of rebuilds in large rings, as the known issues did. A new rule in `SplitChecks` says that some member must have been new in that window, and have existed ever since.
It failed in 13 of the 72 runs of `SplitTest` and `RebuildTest`, many of them in rings of two. An account's row keeps its first arrival for ever, so a ring of accounts that had been retracted and had come back dated from before their retraction.
So did a ring whose first account was gone. A rebuild also forgets whether an account was away, so a rebuilt ring has the figure only if its first account arrived with one of the ring's links.

**Cost.** One retraction anywhere makes the sizes of very large parts null, also in rings that lost nothing. Telling those apart would mean reading all of a root's groups.

**Tests.** `HistoryFiguresTest`, and that rule in every test that uses `SplitChecks`.
