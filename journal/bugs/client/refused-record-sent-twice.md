# A job's record counted twice after it had been sent alone

**Found by** an outside tester (a model).

**How it showed.** A record was `future`, and was sent in a file of its own, as the manual advises. The first file was then sent again with `--late restamp`, and the record went in a second time, with exit 0.

**Cause.** A second run judges refused rows again. For links it first asks what the cluster has. A job's records cannot be compared, since two equal ones are two records.

**The report's remedy** was never to restamp a record that had been `future`. Writing the test showed two more ways to the same end: a plain second run while the record's window is still open, and a late record that was restamped alone and then with its file.

| Option | Against it |
|---|---|
| Never send a refused record again | A file that came too early could never be completed, and an existing test wants that. |
| Ask whether a refused record is the first of another file | One request for each record, and it misses a record that was sent among others. |
| **List the last 120 files with their ranges of windows, and keep a refusal if a later file's range covers it** | Chosen. It may keep out a record that no file held, and then says so. |

A batch's refused records go again all together or not at all. Their key follows from their places, so a smaller set would get a new key, and could repeat an earlier run's.

**Tests.** `IngestAgainIT.aJobsRecordThatWasThenSentAlone…` and `norDoesALateOne…`.
