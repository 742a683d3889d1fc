# An option turned off the check for ids of two types

**Found by** the tester of the fixes to files and guards (a model).

**How it showed.** In `src,src_type,dst,dst_type`, card 7 and device 7 became one account once the user gave the prefixes that the stop advised, with exit status 0. So they did with `--src from_id --dst to_id`,
under `node1,type1` or `src,src_label` with no option, and with `--src customer_id --dst terminal_id`.

**Cause.** Any prefix, and any two names of columns, were taken to settle the matter. But a prefix cannot part two types in one column.

**Fix.** Types are compared for each id with its prefix. Only the columns' numbers, or `--id-prefix`, turn the check off, as the manual says. More names of types and things are known.

**Test.** `TwoReadingsTest.anIdOfTwoTypesStopsUntilNumbersSayThatItIsOne`, and a case in `choosingColumnsByNameDoesNotSayThatCustomersAreDevices`.

**Cost.** A script that names its columns, in a file where an account changes its type, must give their numbers.
