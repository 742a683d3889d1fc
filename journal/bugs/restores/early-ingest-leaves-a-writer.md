# An `ingest` that started before the restore left a writer that held all windows

**Found by** the tester of the operator's tools in 0.7.0, which was a model.

**How it showed.** `ingest` started while the cluster still awaited its restore, with a file that was not there yet. It registered under a random name and then failed. The same command later got another name, so no window closed.

**Cause.** The writer's name follows the files' contents, and a missing file gave a random one. The paths were checked first only if the status said `restored`, which a waiting cluster does not.

**Fix.** They are checked whenever the run is to be a named writer.

**Test.** `AwaitedRestoreIT.anIngestWhoseFileIsMissing…`.

**Cost.** None.
