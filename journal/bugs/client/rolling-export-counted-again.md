# A rolling export, or a token without `read`, counted rows twice

**Found by** the author of the fix for changed files (a model).

**How it showed.** A file whose first and last link had both changed left its old rows twice in an open window's `links`. So did a grown file, with a warning, if the window could not be read.

**Cause.** A file was known only by its ends, and a failed comparison did not stop the command.

**Fix.** `RecentFiles` also knows a file that has the two earliest or latest links of another. Without the comparison the command stops. See [the decision](../../decisions/client/a-changed-file.md#rolling-exports-and-the-rest).

**Tests.** `IngestTotalsIT.aRollingExport…` and `IngestBehindProxyIT.aGrownFileStops…`.

**The tester of this fix** found two more. In a file that is newest first, ties in time were broken towards its middle, so an overlap within one time was missed. They now go by the file's direction (`soDoesOneThatIsNewestFirst…`).
Two forms that are sent at once still both add a row, since each compares before the other writes. That has had no attempt, and is the known bug `IngestBehindProxyIT.twoFormsOfAFile…`.
