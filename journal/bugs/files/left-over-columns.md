# Columns that were merely left over were taken for accounts

**Found by.** The tester of the fixes to files and HTTP (a model), through the reader's classes.

**How it showed.** `txn_id,account_id,time` linked each payment's number to its account, and `account_id,city,time` made one ring for each city. Countries under
`src,dst` were read although `account_id,counterparty_id` stood beside them. Each ended with status 0.

**Cause.** The reader stopped only if a rival column existed. In a table that holds no links there is none, and the last two columns won. The names `src,dst` were
never doubted at all.

**Fix.** In a table of three or more columns, an end whose name says nothing for it is not taken if it numbers the rows or holds a few words. `src,dst` give way to
two columns that are named like accounts and have more ids in common than `src` or `dst` has at all.

I first excused ends that share ids. That did nothing: two such columns under names that are no pair already stop, as two kinds of id. Letting any two columns
outweigh `src,dst` would have stopped a capture of a few hosts with `sent,received` beside them.

**Test.** Three rows of `TwoReadingsTest.stopsUntilAnOptionSettlesIt`, and two of `oneReadingNeedsNoOption`.

**Cost.** `person,company,time` needs `--src` and `--dst` if the companies are few. What a name means still comes from lists of English words, but an unknown
name now only ever leads to a stop.
