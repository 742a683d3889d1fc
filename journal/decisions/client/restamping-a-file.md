# `ingest --late restamp` sends late rows a second time

**Problem.** The option must never add a link that the cluster has. The parameter is part of what a key names, and a file may be sent with the option and without it, in any order.

| Option | Against it |
|---|---|
| Add the parameter to each batch | A file that was sent without it gets a 422 for every key. |
| The same under other keys | Every link of an earlier run is late by then, and counts twice. |
| Look each late link up in its window's links | It needs the role of a reader and a download of whole windows, which may be gone. It would not find a link that was restamped before. |
| Send the batch as always, and then its late rows with the parameter, under a key that follows from the verdict | Chosen. It is how denied rows are judged again. Late rows travel twice. |

**Found while building it.** A verdict that added nothing used to give way to the key's next turn. That turn may find more rows late, which gives another key, and the first ones would be
restamped again. So a verdict with a late row now stays.

**After a restore** there are no keys. The status now names the backup's window, and rows from before its end stay `late`. That also leaves out rows that the old cluster never had.

## A file that has changed

The design above stays for a job's records, where a changed file is stopped. For links it was wrong: a file that had grown shared no key with its earlier form, so its old rows were
restamped with the new ones. So were those of a file that was edited, cut, or named together with another.

| Option | Against it |
|---|---|
| Stop at a file that starts like an earlier one, as for records | It misses a rolling export, and an edit of the first row. |
| Cut batches by content | One changed row still renews its whole batch. |
| Restamp nothing in a stretch of time that another file has covered | Stragglers are in just such a stretch. |
| A lasting key for each row | A request and 150 bytes for good, for each row. |
| Ask the link store | It may be off, and takes a request for each account. |
| Read the late row's window, and keep a list of what was restamped from it | Chosen. |

A restamped link has lost its time, and may be in a window that is still open, so no read finds it. Such links go under the keys `restamped-W-0`, `restamped-W-1` and so on, 380 at a time, and each
key's memo has their hashes. The list and the links are thus one write. A run that loses a race for a key gets a 422, and reads the winner's memo.

A window cannot be read once its links have expired, or with a token that may only ingest. Refusing all such rows would refuse old history on a live cluster, which is a main use. So every
`ingest` first notes the open windows that it may add to, under the key `file-windows`, and only a row of one of those stays `late`.

The first version read every key back after writing it, a window at a time. 50,000 rows in 2,778 windows had not ended after a minute, and reading a key costs the voters a write. Without that, and eight windows at a time, they take 16 s.

## Two guesses removed

That design still guessed twice, and both guesses could end in a false exit status of 0.

| Guess | When it was wrong | What the cluster now says instead |
|---|---|---|
| A memo's links are in, unless a later memo takes them back. | A link was denied between its two sendings, and the command died before the second memo, or another run read in between. The link was lost. | The verdict lists its rejected links, and `GET /v1/keys/KEY` gives them with the memo. One write holds both, and the second memo is gone. |
| An unreadable window has no links unless a file added to it. | Any other sender, or an earlier release, had sent the link. It counted twice. | The control record keeps `empty_before`, the first window that had input. An unreadable window's row is restamped only before that. `file-windows` is gone. |

Confirming each memo by a second write would have left up to 380 links in doubt for good after a death. Refusing every unreadable window would have refused old history on a live cluster.
The price of the choice: an expired window that was empty, after the first with input, now keeps its rows `late`. So do all expired windows of an upgraded cluster.

**A link that another sender had restamped** is, by the API's rule, a link of its new time in every respect. The cluster is as if that sender had sent the new time itself, and then the file's row must
be added. So it is one more sighting, as when two senders send one link to an open window. Two ways to tell were weighed. A lasting key for each restamped request would grow without
bound under live traffic. Refusing all rows of a window from which anybody has restamped would refuse the very stragglers that the option is for.

**Tests.** `IngestAgainIT`.
