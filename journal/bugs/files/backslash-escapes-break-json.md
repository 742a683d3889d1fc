# `--backslash-escapes` changed the ids in a JSON file

**Found by** the tester of clients and connectors (a model).

**How it showed.** One command read a CSV file that needed the option, and a file of JSON lines. `"CORP\\nancy"` got a line feed, and one ring became three, with status 0.

**Cause.** The escapes were replaced as the text was decoded, before its format was known.

**Fix.** They are replaced as separated values are split.

**Test.** `TwoReadingsTest.theOptionForBackslashesLeavesJsonAlone`, which failed before.

**Cost.** None.
