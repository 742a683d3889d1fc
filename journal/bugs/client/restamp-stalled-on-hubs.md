# `ingest --late restamp` stalled after the retraction of a range

**Found by** the tester who reviewed the fixes to the commands.

**How it showed.** 30,000 rows of three hubs had not ended after 45 s.

**Cause.** Each row was looked up by itself, and began with a page of 1,000 of its first account's links. That is 30 million links.

**Fix.** `StoredLinks` searches for a whole batch. One page settles every sought link that it has, and an account's last page settles all the others. Each link picks the end that has cost least for what it can settle, so a hub of millions is not read for a few rows.

**Tests.** `IngestBesideRetractionIT.theRowsOfHubs…`, which counts the reads.
