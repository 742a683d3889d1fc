# Countries or banks were still taken for the accounts

**Found by.** The tester of the fixes to files and HTTP (a model).

**How it showed.** `DE,US,5000,5001` with no header gave one ring for 200, with exit status 0. So did `sender,receiver,debit_acc,credit_acc` with banks in the first two columns.

**Cause.** With no header, later columns were compared with the first two, and never with each other. With one, a rival pair needed matching names.

**Fix.** Two other columns are rivals if they have more ids in common than either proposed column has at all. That needs no names.

The first version compared with what the proposed two have in common. The first rows of a large, sparse graph have almost nothing in common, so any two columns of small numbers would have stopped it.

**Test.** Two rows of `TwoReadingsTest.stopsUntilAnOptionSettlesIt`, and one of `oneReadingNeedsNoOption`.

**Cost.** A graph of few accounts with two more columns of varied whole numbers needs `--src` and `--dst`. Codes before two columns that share no ids are still not noticed by this rule.

pandas' `__index_level_0__` had become a rival too, which stopped ordinary Parquet files. It now counts as a row's number.
