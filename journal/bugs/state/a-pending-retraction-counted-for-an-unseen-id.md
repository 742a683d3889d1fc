# A pending retraction already counted for an id that had no link

**Found by** a tester, which was a model, in a recorded run of 0.7.0.

**How it showed.** An id was retracted before any link named it, and got a link while that was pending. Previews left it out. If the request also had `seen`, and the link was retracted too, 133 published windows lacked the account.

**Cause.** The set of retracted ids without a slot had no dates, so each counted as in effect.

**Fix.** Each entry has its retraction's `until`, and each lane has its own set. An account that arrives is flagged with those. If its retraction is in the slow lane and pending, it also gets that lane's note. Without the note, a later retraction could take its last link first, and nothing would look at it again.

**Tests.** `MeetingsTest.idsGetAndLoseTheirFirstLinkWhileTheirRetractionIsPending`, with a repair, a preparation and a rebuild, and `aPreviewDoesNotCountAPendingRetractionOfAnIdThatWasUnseen`.

**Cost.** Eight bytes of disk for each such retraction of an id, and a second read for the accounts that are found. Entries of earlier releases still count as in effect.
