# Four kinds of file were misread with exit status 0

This supersedes the rules in [shifted-row-with-empty-end](shifted-row-with-empty-end.md), and the "two forms for which no fix is possible" in
[card-time-without-its-zero](card-time-without-its-zero.md). Of the 51 cases in `MisreadFilesTest`, which also covers deletions, 42 failed before.

| Kind | How it showed | Fix |
|---|---|---|
| A shifted row with an empty end | `Firm 4, Inc,acct4,card4,` made `Inc` an account: 33 rings for 40 | Each row is judged alone, and `--padded-rows` settles it. |
| Grouped digits | `1.001` became a new account: 30 rings for 1 | Any mark between groups stops the file. IPv4 addresses are excused. |
| The ids of two datasets | Splink's pairs gave 7 rings for 200 | Columns that are named for the two ends and give one id two values stop the file. |
| Counts from another day | Seconds since 2001 went to 1993, and a spreadsheet's days to 1970 | A number needs a stated unit unless it gives a date from September 2001 to a year ahead. |

**Shifted rows.** Seven earlier rules had tried to tell from the first rows whether longer rows were padded, and testers broke each. None can work, since any share of the
rows may be shifted: a decimal comma shifts all. So the vote is deleted. A longer row is taken only if it would be no link when shifted back: it has no value past
the accounts and the time, or its time is in place and the next value is none. The cost is an option for `src,dst,note` files whose rows, and not whose header, end in a separator.

**Datasets.** The old check knew only the word "type", and looked only at the first 2,000 rows. With ten million records on each side, those have an id in common 0.4 times
on average. It now follows a bounded sample of ids through the whole file. Stopping at every pair of columns that disagrees about an id was the simpler rule, but
`sender_city,receiver_city` would stop at the first customer who moves. So the pair needs a name such as dataset or bank, or one constant word on each side.

**Times.** The earlier entry said that no fix was possible, because the bytes are those of a valid file. That confused reading rightly with stopping. What had to go
was the promise to read 1980 to 2100 without an option. Counts from 1900, 1960, 2000, 2001 and the year 1 all fall outside the new range. GPS time, ten years off, does not.
Padding the exports' times that look like a spreadsheet's days would have kept every export readable with no option, but changes the text of window 0, which
programs compare. Such an export asks for `--time-unit ms` instead. Small numbers under `src,dst,time` stay milliseconds: those names are the HTTP interface's, and replays rely on it.
