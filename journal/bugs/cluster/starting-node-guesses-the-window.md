# A new node told the default window, and `ingest` believed it

**Found by** the tester of the operator's tools (a model). Storing the settings had caused it.

**How it showed.** A replacement was started with only `--id` and `--nodes`. An `ingest` that met it first numbered its windows by one minute, and had all rows refused or closed windows past its file's end.

**Cause.** A node on an empty disk serves its status from the start, with the defaults for what it has not read yet.

**Fix.** Until then, the status with `?recent=true` is a 503. The commands and connectors, those of 0.5.0 too, all ask that way. The plain status still answers, since it says what the node waits for, and has a warning.
A null for `window_ms` would be truer. But released Java clients throw on that, and every program that waits for a new cluster to be ready would have broken.

**Test.** `BeforeTheSettingsTest.aGuessAtTheWindow…`.
