# `ingest` did not see a retraction that was made while it ran

**Found by** the author of the check for retracted rows, who had left it out.

**How it showed.** Rows of a hub that was retracted during the command were called accepted, and never counted.

**Cause.** The retractions were read once, before the first batch.

**Fix.** `LastCheck` reads them again after the last verdict, and goes through the sorted rows once more if any is new. `LateLinks` renews them every second, so that it does not move a row past a new one. A range that is retracted during the command is not restamped, since that file is probably the bad one.

**What would not have done.** Running the whole upload again would send every row twice, and print every refusal twice. The first renewal came a second after the last had begun, so a list that takes longer was read for each window. `Renewed` leaves ten times that between.

**Tests.** `IngestBesideRetractionIT.rowsThatAreRetractedWhile…`.
