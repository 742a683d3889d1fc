# `--date-order ymd` for one file turned another's dates round

**Found by** the tester of the fixes to reading files (a model). It came with the fix for [years before a month's name](small-misreads-of-files.md).

**How it showed.** One file had `24.01.25` and needed the option. Another in the same command had `25-Jan-24`, and its links were stored in 2025, with status 0.

**Cause.** Options count for all files, and the rows of a few days from the 20th to the 29th do not show which part is the year.

**Fix.** `DateForms` stops the command if the option turns one file's dates of that form round while another file has dates that it does not turn so. That also stops `19-Dec-31` beside `20-Jan-01`,
of which the first was read as a day of 2031. I thought of reading the second file with the day first, as 0.3.0 did, but a source that writes the year first may well use both forms.

My first version missed the files of a job, as the tester of this fix (a model) showed.

**Tests.** In `SeveralFilesTest`: `anOrderOfDatesThatMayBeMeant…` and `norDoesItInTheFilesOfAJob`. Each case failed before.

**Cost.** Such files must be sent in separate commands, or the dates with a month's name must get years of four digits. That holds beside a file of ISO dates too.
