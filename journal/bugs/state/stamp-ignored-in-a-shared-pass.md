# An old row of a file of tags brought a tag back in a shared pass

**Found by** a tester (a model) of [the fix that brought stamps](../files/changed-tag-file-brings-back-tags.md).

**How it showed.** Rows dated a minute ahead were sent on the wall clock, and their accounts were cleared. After a move, the file was sent again with one new row, and 40 of 40 accounts had the tag again. By HTTP it took no move, and the count depended on which windows shared a pass.

**Cause.** A window that shared a pass looked no stamps up, if each of its rows counted from the time that was its stamp. No earlier window could have had such a row, we thought. But on the wall clock a row counts at once, also ahead of its time.

**Fix.** The shortcut is gone. Shared windows look their stamps up, and also know those of the pass's earlier windows, which are not stored yet.

**Test.** `TagOrderTest.aRowThatCountedAheadOfItsTimeIsARepeatAtThatTime`, which failed before. The random test beside it never made a stamp from the future.

**Cost.** A lookup on partition 0's disk for each stamped row of a shared window, 8,192 at a time. It was not timed. Windows with late stamped rows can now share a pass.
