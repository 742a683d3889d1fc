# A second `ingest` counted links twice, or got a 422 for ever

**Found by.** The tester of clients and Kafka (a model).

**How it showed.** `ingest logs/a.csv b.csv` and then `ingest ./logs/a.csv b.csv` left 1,600 links in a window of 800. A file that reached a day ahead was refused with a 422 in every later run.

**Cause.** Files were ordered by the text of their arguments, and the keys hash the links in that order. The last batch ended at a limit that came from the clock.

**Fix.** Each file is sorted into runs of its own, and files follow each other by a hash of their links. To sort by real paths was rejected, since a folder that is moved or copied would count twice. The clock left the batches with [one-early-row-blocks-go-live](../closing/one-early-row-blocks-go-live.md).

**Test.** `SeveralFilesTest.theOrderOfLinksDoesNotDependOnTheFilesNames`, `IngestAgainIT`.

**Cost.** Several files now always pass through `TMPDIR`. Their keys differ from those of 0.3.0, so an interrupted run of several files must be finished by the release that began it. One file's keys are unchanged.
