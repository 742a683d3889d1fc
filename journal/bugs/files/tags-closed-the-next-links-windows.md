# Fresh chargebacks closed the windows of the next links

**Found by** a tester (a model) that followed the manual as a fraud team would.

**How it showed.** A history ended on 10 March and its chargebacks on the 13th. `ingest --keep-open --tags` exited with 0, and 28 of the next file's 29 links were late.

**Cause.** Rows of tags moved the watermark as links do. But `--keep-open` says that more links follow, and only the links show how far those have come.

**Fix.** With `--keep-open`, no window past the last link closes. Later tags wait in open windows. If over 10,000 would wait, which the smallest cluster might have no room for, the command stops before it sends anything.

The same tester could not load later chargebacks by themselves, as the manual advises. `--tags` now needs no file of links.

**Test.** `IngestTagsIT.withMoreLinksToCome…`.
