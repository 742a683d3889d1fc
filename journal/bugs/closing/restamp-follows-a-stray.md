# A corrected file followed a stray row and closed a year

**Found by** the tester who reviewed the fixes to the commands.

**How it showed.** A row with a wrong year waited. Its feed was retracted up to the present, and `ingest --late restamp` of the corrected file closed 367 days.

**Cause.** A range ends with the latest accepted link, restamped rows go past every range, and the command closes their window.

**Fix.** On the manual clock such rows are refused if that time is over a day and `--future-windows` past the first open window. That keeps the windows open, but does not bring the rows back: any earlier time is within the range.

**Test.** `RestampAfterStrayIT`.
