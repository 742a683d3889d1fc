# A second `ingest` stopped behind a proxy's new limit

**Found by** the author of [the halving](proxy-body-limit.md), who had left it.

**How it showed.** A file that had been sent whole could not be finished through a proxy that refused its batches.

**Cause.** Only the whole body could ask for its key's verdict.

**Fix.** `GET /v1/keys/KEY/verdict` gives the times and the denials that decided it, and the command works the verdict out. A job's records still stop there, since files that start alike share their keys, and only the body tells them apart.

**Tests.** `IngestBehindProxyIT`.
