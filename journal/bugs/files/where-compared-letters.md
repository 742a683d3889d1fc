# `--where` fell back to comparing letters

**Found by** the tester of tables (a model).

**How it showed.** The wrong rows counted, with exit 0 and no word. `settled_on < 2024-04-01` compared `27/03/2024` by its letters. `amount > 50,5` made 9,25 more than 100,25. `is_test != true` left out none of PostgreSQL's `t`.

**Cause.** The kind of comparison went by the limit alone, and anything that was no plain number was a text.

**Fix.** `Comparisons` goes by what the column's first rows hold: times, truths, numbers or texts. A limit that does not fit stops the command. Letters may order digits only if every value has the limit's shape, as `09:30` and `10:00` do.
Any column of dates is read as the link's time is, but may lie before 1970, since a date of birth does.

A text that rows have only with other capitals stops the command too, and one that only some rows spell otherwise is reported. Matching them all was rejected: `ab` and `AB` can be two ids. A `!=` that leaves out nothing is reported, and does not stop, since a day without test payments is no mistake.

**A wrong guess.** The sample's values leave out placeholders, and `true` is one. So a column of truths first looked empty.

The same file with marks between its thousands then showed a second gap: `1,300.00` could not be compared, so the rows with the largest amounts were skipped, with only a note. Such numbers are now read if they have one meaning, and stop the command otherwise.

**What a tester of the fix found** (a model). `segment = F` also kept `N`, since both spell false, so a limit of one letter is a text again. `12.500` was 12.5 beside `2.500.000`, and now stops, as a limit too. A row that one condition leaves out stopped the command for another's sake, and `0000-00-00` could not be named. All four have cases that failed.

**Tests.** `WhereTest.aLimitIsReadAs…`, `aLimitThatDoesNotFit…` and `aValueThatNoRowHas…`. Most of their cases failed before.

**Cost.** `amount > '50'` now compares numbers, and a limit such as `2024-04` on a column of dates stops. Both compared letters before.
