# Five small misreads of files

**Found by** the tester of clients and connectors (a model), through the reader's classes. Each gave status 0.

| What was read | As | Cause | Now |
|---|---|---|---|
| `99-01-31` with `--date-order ymd` | 2099 | Java's pattern `uu` starts at 2000. | 1999, like every other short year |
| `24-Jan-15`, `24-Jan-16` | 2015 and 2016 | A month's name was taken to settle the order. | It stops if the first part changes less than the last. |
| `2024-01-31-13` | Midnight at offset -13 | An offset may follow a date. | The row is refused. |
| `{"src":1,"Src":9}` | 9, where HTTP reads 1 | Names are matched in any case, and the last won. | The one in lower case wins, or else the first. |
| `" d"` under `op` | A link | Quotes keep a space. | A deletion, which is refused |

I first let `--date-order ymd` turn every `31-Jan-24` round. That would have misread such a file beside another that needs the option, so it counts only where the year may be first. My second form left out the rows of a single day, which a tester of this fix (a model) showed.

**Tests.** In `TimeColumnTest`: `aShortYearThatComesFirst…`, `anHourAfterAHyphenIsNoOffset` and the last case of `firstRowsThatMayStartWithTheirYear…`. In `TwoReadingsTest`: `ofAFieldInTwoSpellings…` and
`aDeletionWithASpace…`. Each input was seen to be misread before.

**Cost.** A date with an offset of `-05` or `-0500` and no time of day is refused. `-05:00` is still read.
