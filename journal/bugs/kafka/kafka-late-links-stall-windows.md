# Late links on a busy topic kept windows from closing

**Found by** the tester of the fixes to Kafka. It came with the fix for runs from fast clocks; release 0.3.0 does not have it.

**How it showed.** Eight partitions got 200 links a second each, and three of five runs came from clocks an hour slow. The source had read everything, yet a window was still open
36 s after its end, where the run was stopped. Without the slow clocks, and under 0.3.0 with them, it was 5 s.

**Cause.** Later links may take a partition's tip back, and late links did so too. A busy partition is hardly ever seen with nothing to read, and its firm time was that of the late majority.
So a window closed only if all partitions had a punctual tip at two marks in a row at once, or at `--max-hold`.

**Fix.** A mark whose tip lies in a closed window is passed over. Links of open windows still take back what a fast clock has shown.

**Not done.** Treating a passed mark like an empty partition would be simpler, but a producer that steadily runs 20 s behind would then be late.

**Test.** `WatermarkTest.lateLinksDoNotTakeBackWhatPunctualOnesHaveShown`.

**Cost.** Late links no longer undo a run from a fast clock that has stood at two marks.
