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

Two formats are recognised by name, because only their own first line tells them from a plain list: Matrix Market's size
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

0.2.0 read them as milliseconds, as HTTP does, and so put twenty years of relative seconds into one week.

| Option | Result |
|---|---|
| Always ask for the unit | Tried first, since anyone might write `src,dst,time` above relative seconds. But our own export of a replay from time 0 could not be ingested, and `run bfs` with `--window` stopped at a file's weights. |
| Milliseconds for any whole number in the columns `src,dst,time` | It would change, in silence, the reading of 0.2.0's seconds from 1973 to 1980. |
| Milliseconds in those columns under 100,000,000, where 0.2.0 and HTTP agree (kept) | A longer replay's export needs `--time-unit ms`. From 3.6 to 47 days its times cannot be told from Unix seconds. |

A unit is not needed where it changes nothing. `components` goes on without it, because its labels do not depend on times. So does
`run`, while the job reads no times and the numbers stay in the first window even as seconds.

A sibling turned up here: a column named `time_milliseconds` was read as seconds, because its name ends in "seconds".

Over HTTP a date before 1970 is now `invalid`. A negative number stays `late`, as the windows' definition has it.

## Exports that read back

The rule above left our own exports wrong. Under `src,dst,time,kind`, 500000000 is milliseconds in an export of a replay's sixth day,
and seconds in anybody else's file. An export of one link at 20240131 ms was even read as a date.

| Option | Result |
|---|---|
| Always milliseconds under that header | Moves every ordinary file of Unix seconds with a `kind` column to January 1970, in silence. |
| Stop under that header | Breaks those files, and the export still does not read back. |
| Name the column `time_ms`, or write dates | Breaks programs that read the export. |
| Write the doubtful times with leading zeros, in 13 digits (kept) | Every parser of integers reads the same number. A program that compares the text sees a change, but only for times in 44 days of 1970. |

Padding all times before 1980 would have made the reader's rule simpler, but would change far more exports. The seeded test of random
exports then found a case that I had missed: a path with one link from a replay and two from live traffic lost the first as "another unit".

## A second round of real files

Twelve of 28 small files still failed: four were misread in silence and eight were refused for no good reason.

- **Headers.** A name had to be a plain word, so `:START_ID` became an account. Now a cell stands out if it is more like a name than
  anything below it: a word above ids with punctuation, text without digits above ids with them, or anything above numbers. Allowing
  punctuation in a word was simpler, but would have made `buyer,seller` above e-mail addresses a link. Two names that differ only in
  their side (`txId1,txId2`, `id_l,id_r`) need no 20 rows of evidence. `V1,V2,V3` is no pair, and `A1,A2` above `B1,B2` is a link.
- **Times.** `components` refused rows, and whole files, for times that cannot change a label. It now takes such a time as 0. Ignoring
  the column altogether was simpler still, but a row that ends before its time is the only sign of a title or of a cut last line.
- **Empty last cells.** A row's length was counted up to its last value, so `2,3,` looked like a row of an adjacency list. Separators are
  counted now.
- **Graph formats.** No general rule tells Pajek's `1 "north"` from a link, and its `*Edges` line can come after the sample. So these
  formats are known by their first line, only to be refused.
- **Backslashes.** Detecting them would be a guess, since `"C:\"` is a whole value in RFC 4180. They take an option.

The new rules added 141 lines, and the package ended 14 lines shorter than it began. One formatter with optional sections replaced a
list of eleven that were tried in turn, and the rest came from plumbing. On four shared cores, with 3 to 6 million rows, the command's
CPU time stayed within the spread of its runs.

## A second reading

Fifty new files of the same kinds found three more ways to be wrong.

- **Forgiving every time went too far.** An unreadable time had also been the only sign of a row of types (`string,string,timestamp`) or of a
  footer (`Generated by,Looker,on Monday`), and both became links with exit status 0. A time is now forgiven only if the row's ids have digits
  where the others do. Refusing every such row again would have brought back the fault that the forgiveness mended.
- **Unusual names were looked for only in the first row,** so anything above `u,v` made it a link. The second row now counts too, but only with
  names for accounts that stand out in both columns. Single letters in general would have stopped `ann,bob`, `x,y`, `7,8`.
- **A list of vertices** was missed after a `%` comment, after a tab, and under a plain `nodes` line.

What stays undecidable: pandas' header `0,1`, and a footer of two cells under rows of two cells, such as `3 rows`.

## Gzip

`GZIPInputStream` takes any error in a later member's header for the end of the file. Commons Compress throws instead, also for
bytes after the last member. The test cuts a second member at every length.

## Size

With the new checks the package first had 3,237 lines against 0.2.0's 3,100. It now has about 3,020, and 160 lines only moved: the
`components` command went to the package of `run`. So guessing less did not make it smaller. A stop needs the same evidence as the
guess that it replaces, and a message too. What is left to cut is either a form that the manual promises, or speed: the parallel
sections, the external sort and the two readers of times from bytes.

A job's records had their own loop, their own sort in the heap, and a second conversion after the sort; now all
files go through the same sections and the same sort. A cache of parsed hours gave way to reading ISO digits directly. Rules for
thousands marks in times and for spreadsheet days went too: each of those now gets a refusal or a stop that names the line. Those for
code fences and one-value titles went and came back, because refusing a line that cannot be a link gained the user nothing.

The checks cost time. On four shared cores, `components` took 2.5 s against 2.0 s for 4 million rows of integers, and 2.7 s against
2.4 s for 3 million with text ids and dates. Ids with no digit are the worst case, 3.0 s against 2.0 s for 2 million rows, since
each such row could be a header. One pattern for all placeholders was slower still, and became a set of words. Such a row is now
first searched as a whole for a word that a header must hold. In profiles of the first two files, reading then took no more samples
than in 0.2.0 (68 against 119, and 109 against 131). The command's remaining extra time is in the loop: paged state and earliest links.

Six samples saved again in 243 ways, as spreadsheets and people do, showed no silent misread.
