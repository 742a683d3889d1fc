# Reading ordinary files

**Problem.** The two real graphs already disagree: one has commas and its time in column 4, after a rating, in fractional
seconds; the other has spaces and its time in column 3. Neither has a header. A reader that takes column 3 for the time
puts the first graph into January 1970, and `ingest` cannot take that back.

**Choice.** Decide the layout once, from the first 2,000 rows, and print the decision. After that every row is a link, a
refusal or skipped. Where two readings would give different links (01/02/2024, two words above a few pairs of numbers, two
separators that fit equally), stop and name the option.

Release 0.2.0 still guessed far more than that. [guessing-less.md](guessing-less.md) says what replaced the guesses, and the
warnings below.

## Ids that look wrong

Saving five sample files again in 192 ways, as spreadsheets and people do, gave one silent misread (an id in full-width
digits), six changed results with a warning (`12.0`, `2E+00`, `2,000` as ids), and needless refusals of code fences and of
times with thousands marks. The last two are now read, and the first has a warning.

Turning `12.0` into `12` was tempting. But no id is reserved and ids are compared exactly, so the same link would name
different accounts in a file and over HTTP. Such ids are kept as spelled and pointed out, as is `NULL`, which would
otherwise join every account that has a missing value.

Bytes that are not UTF-8 are decoded to U+FFFD and the row is refused. A strict decoder fails somewhere in a buffer, with no
line number, and accepting the replacement would make "José" and "Josè" one account.

FastCSV 4.1 takes a quote that is never closed to the end of the file without complaint, which would swallow rows. 4.4 has
a switch for it, which is off by default.

## Speed

20 million rows of integers, and 10 million of text ids with ISO times in random order. The machine's 32 cores were shared
with other work (load average 90 to 170), so the reading thread's CPU time is the steadier figure.

| | Integers: wall, CPU | Text: wall, CPU |
|---|---|---|
| One thread, under a profiler | 6.7, 6.2 s | 8.8, 8.2 s |
| Runs sorted and spooled on a second thread (kept) | 8.4, 5.2 s and 4.0, 3.9 s | 7.6, 5.3 s and 6.2, 6.1 s |
| Also rows split on a third thread | 11.0, 2.9 s and 6.4, 3.5 s | 6.9, 4.6 s and 5.7, 4.9 s |

The profile is flat: the CSV library has a third of it, and no method more than 13%. I expected the third thread to halve
the time. It was slower on integers both times and gained a tenth on text, so it was removed. It was not tried on a quiet
machine.

## Reading on all cores

Nothing is sent until the file is read, so the one reading thread added to every `ingest`. Splitting by stage had failed
above, so the file is now split by lines: one thread unpacks and decodes sections of 256 Ki characters, and up to eight parse
them. A section is parsed as if it began with a row. If the one before it ends inside quotes, that result is thrown away and the
row is read again with it. Refusals are told afterwards, in order, and the links, keys and batches are the same as before.

- Trimming spaces around quotes selects FastCSV's slower parser, so it is asked for only in sections that have a quote.
- The profile was then led by clearing and copying arrays, so the sort's two buffers take turns. That took 8 million rows of
  text from 36 to 22 s of the command's CPU. Capping the young generation at 128 MiB gained nothing.
- With a heap of 96 MiB the file was read and the sending ran out of memory. The batches under way now follow the heap.

`windlass bench ingest`, five nodes on a quiet machine with 32 cores, millions of rows a second until the last verdict:

| Rows | Accounts before | Old | New |
|---|---|---|---|
| 24 million, integers | 100 million | 1.44, 1.91, 2.03 | 2.64, 2.16, 4.25 |
| 24 million, text ids and dates | none | | 1.71, 1.54, 1.55 |
| 8 million, integers and dates, gzip | none | | 1.45, 1.42, 1.37 |

Old and new ran alternately, and the nodes got faster between those commits too, so not all of the gain is the reader's. The last
two lines include a cold cluster and miss 2 million. Text is still copied row by row in the sort, and is written as CSV again to be sent.

Another 138 variants of three samples showed no misread. Ids with a NUL or a terminal's colour codes were kept without a word,
and now get a warning.
