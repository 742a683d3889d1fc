# Tags that were sent while a sender caught up stopped it, and all windows

**Found by** the tester of the fixes to retractions.

**How it showed.** Behind a hold of ten minutes, a million ids were tagged on a node of 600m. The holder's batch for the first open window then got a 429 for all 45 s that were tried.

**Cause.** When tags [moved to the present window](tags-dated-back.md), they kept their rank with the next window, so that no backlog would keep them out. They so used up that window's room, and could give it back only after it had closed.

**Fix.** Tags and retractions get the room of their own window, like links. While later windows are full, they get a 429.

**Test.** `SubmissionTest.orderedRecordsClaimNoRoomOfAnEarlierWindow` checks only the rank. The stall itself has no test in the build.
