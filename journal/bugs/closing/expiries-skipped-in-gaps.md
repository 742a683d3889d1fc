# Expiries were skipped in empty windows that closed together

**Found by** the second tester of retractions and state, and by the tester of a fraud team's work. The pause of the rules was a lead from the review of 0.5.0's code.

**How it showed.** With an age of 90 days, a link of day 0 still counted on day 200, because one watermark had closed all windows between. A history that ended 20 days before `go-live` kept links with an age of 3 days.

**Causes.**

- The coordinator could not tell an expiry's wish for a pass from work that never ends, and skipped both: always on the wall clock, and after 64 runs on the manual one.
- A batch reached across empty windows, although a pass inside it could ask for one of them. That also put a person's retraction off to the end of a gap.
- After a quiet time, the first window with input made its expiry only if it happened to get a second pass.
- Input was not noted while no rule was set, and nothing looked whether the rules had come back.

**Fix.** The job names the window of its next expiry apart (`DueWindows`), and that is never skipped. Other work gets every empty window at first, and then strides that double (`EmptyWindows`).
A batch ends before a gap in which any of its passes may want a window. [The decision](../../decisions/closing/expiries-in-a-gap.md) says how a long gap stays cheap.

**Tests.** `GapsTest`, and `ExpiryTest.aLinkThatCameWhileTheRulesWereGoneExpiresWithoutFurtherInput`.
