# Input after a quiet time brought an expiry in the middle of a period

**Found by** the tester of the fixes to retractions (a model). Another tester's random load had shown it, but that tester and the fixer both took it for a mistake of the check, since the link was of age.

**How it showed.** With an age of 1,000 s and a period of 10 s, an unrelated link at 1,004 s expired one of 1 s. That was seen again at 1,007 s, and by the schedule would never have gone.

**Cause.** Periods that are left out in a quiet time did not count as done. Input ended the quiet time, and the first of them was then overdue.

**Fix.** Input first marks those periods as done.

**Test.** `GapsTest.inputAfterAQuietTime…`.
