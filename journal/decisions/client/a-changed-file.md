# `ingest` compares a changed file with the open windows

**Problem.** A file that has grown, or whose bad row was mended, shares no key with its earlier form. Its rows in open windows counted twice. But an equal row of another file is a sighting of its own.

These were weighed on paper, and only the last was built.

| Option | Against it |
|---|---|
| Store the length and hash of each form, and replay that prefix under its old keys | It misses every edit, and a nightly load would replay a layer for each night. |
| List the rows' hashes in memos | A request for every 380 rows, where there is one for 32,768. |
| Compare every file with the open windows | Each command would download a live window of 24 million links, and equal rows of two files would count once. |
| Know a file by its path | A job that overwrites one path would do the same at each run. |
| Know it by its first and its last link, and compare only then | Chosen. |

Each of the two has a lasting key. Its memo has the fingerprint of the command's files, and their last window, past which nothing need be read.

**A second run of the changed file** would find its own rows in the window, or find the window closed. So the choice is stored: a batch's key gets an empty batch whose memo has a bit for each row that is left out, and the rest goes
under a key that follows from that. It is how a batch is halved for a proxy.

**Costs.** Each new file takes two lasting keys and six small requests. A changed one takes an export of each open window that it shares with an earlier form, and about 20 bytes of memory for each link there.

**What it misses.** A rolling export, whose two ends have both changed, looks like another file. A token without the role `read` cannot compare, and the command says so. Two forms that are sent at the same time may both add a row.

## Rolling exports, and the rest

A rolling export has the two latest links of the form before it, in whatever order it is sorted. Any row may be one of those, so they cannot each be a key. One key lists them for the last 60 files that reach an open window,
with the two earliest, for an older export that comes second. One shared link is not enough, since `IngestTotalsIT` wants an equal row of another file to count. That costs three requests, and a pass over the rows up to the last listed window.

| Case | Outcome |
|---|---|
| The token lacks `read` | The command stops before a batch that it cannot compare, and `--as-new` has all rows count. Digests for the role `ingest` were rejected: 60,000 hashes would tell its holder whether two accounts were linked in a minute. |
| 0.5.0 sent the earlier form | Open at first, and now [found by a sample](#a-form-that-has-left-no-trace). It left only keys that follow from a file which is gone. Comparing every file on an upgraded cluster would drop other senders' equal rows instead. |
| Another sender had restamped the row | No bug. Two senders' equal rows are two sightings, restamped or not. |
| A file after a restore | No bug. A backup has no open window, so nothing counts twice. |
| Rows in closed windows are `late` | No bug. That is the verdict on any new request for them, and the command says that an earlier run may have added them. `--late restamp` tells them apart, by reading every such window. |
| A plain run calls a row `retracted` while its restamped copy waits | No bug. That was run: the row is removed at its own time, and the advised run with `--late restamp` accepts it and adds nothing. |
| 30,000 open windows take 107 s in place of 33 | A cost, of one export for each. |
| A job's records behind a new proxy; a range that reaches far ahead | No bugs. Each is a refusal that names its cause and its remedy, and loses nothing. |

## Two forms at once

Each command compared before the other had written, so both added the shared rows.

| Option | Against it |
|---|---|
| A lease for each file, which the later command waits for | A batch can outlive any lease: in a paused process, or in the client's ten minutes of retries. |
| The later command uses up the earlier one's keys, which follow from its fingerprint | A changed file's rows, and halves, go under keys that depend on verdicts, and cannot be foreseen. |
| The cluster drops equal rows | Equal rows of two unrelated files are two sightings. |
| **Each batch is listed in a memo before it is sent, and the later command closes that list and uses up what is on it** | Chosen. No clock is involved. |

An empty batch under a listed key either meets the real one's verdict or keeps it out for good. Its memo is the one for "these rows are left out", with no row in it, so a later run of the stopped form goes on under the next key without any new case.
The stopped command fails, and does not take over again in its turn, since two commands could then stop each other for ever.

**Cost.** One small write and two reads before a batch, shared by all batches that are waiting then. I did not time it.

## A form that has left no trace

That is a file which 0.5.0 sent, or one whose first two and last two links have all been edited. Comparing every file with the open windows was rejected above for its cost, and because an equal row of another file is to count.
A sample avoids both. The command reads up to 1,000 links of each open window that it has rows in, and takes itself for another form if it has most of one sample. The first run stores that answer, since later ones would find their own rows.

**What is left** cannot be told from another file: one with neither end in common, whose earlier form is a minority in each window. Its rows count, as the manual says.
**What it costs in meaning:** a file whose rows another sender has already put into a window, to the millisecond, adds no second sighting of them.
