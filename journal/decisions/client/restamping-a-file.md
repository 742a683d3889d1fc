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

**Left.** A file that has changed is a new file, and its old rows are restamped with the new ones.

**Test.** `IngestAgainIT.lateLinksAreRestampedOnceButNotThoseThatABackupMayHold`.
