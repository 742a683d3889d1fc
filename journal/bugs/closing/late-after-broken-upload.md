# The retry of an upload that broke off was late while it was still arriving

**Found by** the tester of recorded runs (a model). A run of `ClientsPartTest` on fresh seeds showed a sibling.

**How it showed.** A batch of 1.4 MB began just before its window was due, and its connection was reset. The retry began 1.5 s later. The window closed in the middle of it, and all 60,000 links were `late`.

**Cause.** The coordinator asks the nodes once what they still hold, and waits only for calls that began before that question. The broken call was listed for 2.25 s more, but its retry began after the question.

**Fix.** A body that breaks off is expected back by its key, like one that was refused. Three gaps in that mechanism are closed with it:

- When an upload that was under way at the due time ends unread, the nodes are asked anew once its retry can have begun. That covers batches without a key.
- An unread batch was given up after 8.5 s, even if its retry was still arriving. The nodes are now asked once more then.
- The notice that dates a refusal back to the first byte was dropped if it overtook the notice of the refusal. That was the late link in round 2001.

**What failed.** Treating the break like a stall, as the report suggested, covered one break and not two in a row. Holding the first open window after any break would let a stream of
unrelated breaks take every window to the bound.

**Tests.** `ClientsPartTest.aBodyThatBreaksOff…` and `aRetryMayArriveForAsLongAsItKeepsComing`; `UploadsTest.aBodyThatBreaksOffIsExpectedBack`.

**Cost.** A broken or unread batch that never comes back holds the windows that fall due in the next 9.5 s until then. A steady stream of them costs more, since each new question finds further ones.
With one abandoned upload every second or two, windows of 2 s on real nodes were published 20 to 24 s after they were due, and that did not grow in 105 s.
