# Rows far ahead were called accepted, and stayed unpublished

**Found by** the tester who reviewed the fixes to the commands.

**How it showed.** A file with five rows two weeks past the rest was sent with `--keep-open`, and then without. The second run ended with 0, and a lookup called those accounts unseen.

**Cause.** `Horizon` took it that the cluster would call such rows `future`. But their first verdict stands.

**Fix.** The command counts them, says which watermark publishes them, and exits with 3.

**Why it does not publish them.** The same rows in a first run are taken for a wrong year, and a closed year cannot be opened again. To call them refused would be false, since they will count.

**Tests.** `IngestTotalsIT.rowsThatAnEarlierRunLeftFarAhead…`.
