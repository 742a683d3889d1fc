# The option that a stop asked for made customer 7 device 7

**Found by.** The tester of the fixes to files and HTTP (a model).

**How it showed.** `customer_id,device_id,session` stopped for its third column, and asked for `--src` and `--dst`. With those, twenty rings became one, with exit status 0. Release 0.3.0 had stopped the same file for its two kinds of id. `src,dst,src_type,dst_type` merged customers and devices with no option at all.

**Cause.** `--src` with `--dst` had two meanings: "these are the columns" and "these are one kind". Once more files needed the first, more users said the second by accident. Columns of types were never looked at.

**Fix.** Names of plainly different kinds, in a table with other columns to choose from, only choose the columns. Numbers still say "one kind", since that is what the stop has always advised. The stop for rival columns now mentions prefixes. An id that has two types in the first rows stops the file.

To make `--id-prefix` the only way to say "one kind" would be cleaner, but would stop every script with `--src account --dst counterparty`. So a user who chooses the columns by number can still merge two kinds.

**Test.** `TwoReadingsTest.choosingColumnsByNameDoesNotSayThatCustomersAreDevices`, and two rows of `stopsUntilAnOptionSettlesIt`.

**Cost.** A script that names `customer_id` and `device_id` in a wider table, where they are one kind and overlap, must give their numbers.
