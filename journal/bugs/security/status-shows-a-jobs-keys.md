# The status showed a failed job's keys to any token, and nothing recorded that

**Found by** the reader who listed the manual's promises (a model), as two pages that disagreed.

**How it showed.** `blocked_by` and `job_failure` quoted the key at which a job had thrown, and its exception's text. A token with only `ingest` saw both.

**Cause.** The status is open to every role because it names no account. The text of a failure comes from the job, which may put anything there.

**Fix.** The cause is shown only to `read` and `admin`, and that call is then recorded as a read. Others learn that the job has failed. Cutting out the key alone would have left the exception's text.

**Test.** `JobFailureIT`.

**Cost.** `windlass ingest` with a token that only sends no longer prints why the job failed.
