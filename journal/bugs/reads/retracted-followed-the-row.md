# `retracted` told whether an id had a row

**Found by** a tester, which was a model, in 0.7.0.

**How it showed.** The 404 for an account's links said `"retracted": true` of one that was only forgotten, and stopped saying so of a retracted one once its row was freed.

**Cause.** It took any gone account with a slot for a retracted one.

**Fix.** It asks the slot's flag and the set of retracted ids, as of the window. So an id that was retracted without ever having a link has it too.

**Test.** `MeetingsTest` compares the field with the model in each window.

**Cost.** One read of the disk for such a 404.
