# Guessing less about files

**Problem.** Release 0.2.0 worked out a layout for nearly any file, printed it, and went on. People do not read that line. Two
public data sets gave 829 accounts in 1 ring where there are 1,380 in 20 (two sides that both count from 1), and 9,518 accounts
where there are 75 (the time comes first). Fifteen small files, each modelled on such a fault, are in `../shared/inputs/`.

**Choice.** Read a file without options only if it has one plausible reading. What casts doubt on a whole column stops the
command; what spoils one row refuses that row. There are no warnings any more.

## Which columns hold the accounts

| Option | Result |
|---|---|
| A rule for each format: SIF, KONECT, pandas, R | Not built. It mends only the formats that we thought of. |
| With no header, stop unless there are two columns, or three with a time | Simplest, but it stops `soc-sign-bitcoinotc.csv` (src, dst, rating, time), which 0.2.0's documented commands read. |
| Stop if the first column looks like a time | Misses relative times, row numbers and transaction ids, and stops ten-digit account numbers. |
| Ask for evidence: the first two columns share over twice as many ids as either shares with the third (kept) | One test stops times first, row numbers, relations in the middle and regular adjacency lists, and passes ratings and whole weights. |

The test needs one guard. Row numbers share many ids with a column of small integers, and none with a third column of text, so a
first column that counts up by one stops the file too. The price is that a tiny file such as `1,2,0` and `3,4,60` has no
evidence either way, and stops.

Two formats are still recognised by name, because only their own first line tells them from a plain list: Matrix Market's size
row looks exactly like a link, and KONECT's `% bip` is the only sign of two kinds of id.

## Two kinds of id

Prefixing by ourselves would split `buyer,seller`, where both are one kind. Stopping at every pair of different names would stop
files whose ids cannot meet. So the command stops only if they overlap. The sample is not enough for that: customers 1 to 2,000
in order meet device 500,000 much later. Exact sets would make `ingest`'s memory grow with the accounts, so integers are compared
by their ranges, over the whole file. That stops needlessly when one column is odd and the other even. Giving both `--src` and
`--dst` counts as the user's word that they are one kind, which keeps 0.2.0's scripts that name their columns working.

## Placeholders and reformatted numbers

A placeholder is a missing value, so only its row is refused. `102.0` is different: the whole column went through floats, long
ids have lost digits, and refusing rows would leave a result that looks nearly whole. It stops the file. Neither is mended, since
over HTTP the same text is an account of its own. `0` and `-1` are common placeholders too, but also common vertices.

## Small numbers as times

0.2.0 read them as milliseconds, as HTTP does. An exception for the exact header `src,dst,time` was tempting, since our own
exports have it. But it is also the header that anyone would write above relative seconds, and `ingest` cannot be undone. Exports
of real times are Unix times and need no option. `components` goes on without the unit, because its labels do not depend on it.

A sibling turned up here: a column named `time_milliseconds` was read as seconds, because its name ends in "seconds".

Over HTTP a date before 1970 is now `invalid`. A negative number stays `late`, as the windows' definition has it.

## Gzip

`GZIPInputStream` takes any error in a later member's header for the end of the file. Commons Compress throws instead, also for
bytes after the last member. The test cuts a second member at every length.

## Size

With the new checks the package first had 3,237 lines against 0.2.0's 3,100. It now has 2,922, but 160 of the saving only moved: the
`components` command went to the package of `run`. The rest came from removing duplicates.

A job's records had their own loop, their own sort in the heap, and a second conversion after the sort; now all
files go through the same sections and the same sort. A cache of parsed hours gave way to reading ISO digits directly. Rules for
code fences, for thousands marks in times, for titles with no header and for spreadsheet days went too: each of those now gets a
refusal or a stop that names the line.

The checks cost time. On four shared cores, `components` took 2.5 s against 2.0 s for 4 million rows of integers, and 2.7 s against
2.4 s for 3 million with text ids and dates. Ids with no digit are the worst case, 3.0 s against 2.0 s for 2 million rows, since
each such row could be a header. One pattern for all placeholders was slower still, and became a set of words.

Six samples saved again in 243 ways, as spreadsheets and people do, showed no silent misread.
