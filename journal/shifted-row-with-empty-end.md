# A shifted row was accepted if its last value was empty

**Found by** the tester of clients and connectors (a model).

**How it showed.** Under `time,amount,src,dst,note`, a row with the amount `1,500` and no note linked `500` to the payer, with status 0. Two such rows joined unrelated payers.

**Cause.** Empty cells at a row's end were taken for padding, and not counted.

**Fix.** `TableWidth` also refuses a row with more cells than the table, if the first rows show that its values could end earlier. Refusing every extra cell would have been simpler, but spreadsheets
pad some rows and not others, and where the last column is always filled that is harmless.

The tester of this fix (a model) showed two faults in it. Shifted rows that were the majority set the table's length, and one footer made every padded row look shifted. So a tenth of the rows ending with the
header now settles the length, or one that ends empty, if another has the header's length and all the longer ones have more values. Further testers (models) showed that a tenth is too many, and that one row is too few: it had a whole padded file refused. At first the longer ones had to be full, which a tester showed to miss files with two empty last columns. Asking for two that end empty let shifted rows in again, as the next tester showed. Rows without both accounts and a time show nothing.

**Tests.** In `TwoReadingsTest`: `aStraySeparatorShiftsNoIds…`, three of `shiftedRowsAreRefusedAlso…` and `aFooterDoesNotMake…`. Each failed before.

**Cost.** Where the last column is sometimes empty, a row that has it filled and is padded too is refused. If it is filled in all of the first rows, a later shifted row with an empty end still looks padded. So do all, if fewer than two of the first rows are sound. Such files have the bytes of a valid padded one.
