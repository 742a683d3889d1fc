# Rows vanished as comments or between quotes if their ids looked unusual

**Found by** a tester of clients and connectors (a model).

**How it showed.** `#2001,ann@example.org,card7` was skipped as a comment, and two stray quotes swallowed four rows of a TSV, with exit 0.

**Cause.** A hidden line stopped the command only if its ids had the shape of the sample's. Most addresses there had a digit, and these had none.

**Fix.** The count of cells is enough. A line stops the command if it has just the table's cells and its `#` starts a word. So do quoted lines that each have just the table's cells.

**A wrong guess.** I first applied the second rule to any two lines. An existing case, an address whose second line is `Mill Lane,Leeds,UK`, showed that chance does that with commas. There it takes three lines, or a digit in a column whose ids have one. A tester of the fix (a model) added that, blank lines between the quotes, and `#2001 refund`.

**Test.** `UnreadValuesTest.aRowThatLooksLikeAComment…`, which failed before.
