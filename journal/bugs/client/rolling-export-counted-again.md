# A rolling export, or a token without `read`, counted rows twice

**Found by** the author of the fix for changed files (a model).

**How it showed.** A file whose first and last link had both changed left its old rows twice in an open window's `links`. So did a grown file, with a warning, if the window could not be read.

**Cause.** A file was known only by its ends, and a failed comparison did not stop the command.

**Fix.** `RecentFiles` also knows a file that has the two earliest or latest links of another. Without the comparison the command stops. See [the decision](../../decisions/client/a-changed-file.md#rolling-exports-and-the-rest).

**Tests.** `IngestTotalsIT.aRollingExport…` and `IngestBehindProxyIT.aGrownFileStops…`.
