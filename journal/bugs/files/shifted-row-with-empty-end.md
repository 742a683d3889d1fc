Partly superseded by [misread-files](misread-files.md).

# A shifted row was accepted if its last value was empty

**Found by** the tester of clients and connectors (a model).

**How it showed.** Under `time,amount,src,dst,note`, a row with the amount `1,500` and no note linked `500` to the payer, with status 0. Two such rows joined unrelated payers.

**Cause.** Empty cells at a row's end were taken for padding, and not counted.

**Fix.** If the first rows show that the last column may be empty, `TableWidth` refuses every row with more cells than the table that would still be a link when shifted back. Refusing every extra cell would have been simpler, but spreadsheets
pad some rows and not others, and where the last column is always filled that is harmless. Longer rows set the table's length only if the rows of the header's length tell nothing: none of them ends empty, or there is just one,
or under a tenth end empty and some longer row cannot be shifted.

Testers of the fix (models) broke each earlier form of it:

| The rule | What broke it |
|---|---|
| The commonest length is the table's. | Shifted rows were the majority. |
| Any short row shows where a link may end. | One footer made every padded row look shifted. |
| A tenth of the rows must end with the header. | Fewer were sound. |
| One such row is enough. | It had a whole padded file refused. |
| Two must end empty. | Only one of many sound rows did. |
| The longer rows must be full. | Two last columns were empty. |
| A shifted row has more values than the shortest sound one. | It left out a note that all sound rows had. |

**Tests.** In `TwoReadingsTest`: `aStraySeparatorShiftsNoIds…`, three of `shiftedRowsAreRefusedAlso…`, `aShiftedRowIsRefusedAlso…` and `aFooterDoesNotMake…`. Each failed before.

**Cost.** Where the last column is sometimes empty, a padded row that has a value past the accounts and the time is refused, with status 3. If it is filled in all of the first rows, a later shifted row with an empty end still looks padded.
So do all, if longer rows set the table's length. Such files have the bytes of a valid padded one.
