# certificates-expire-unannounced

**Found by** the tester of limits and guards (a model), from a limit that the manual admitted.

**How it showed.** Nobody waited for it. All certificates are made on one day and last 825, and on that day no node could connect to another.

**Cause.** The date was checked only as a node started.

**Fix.** For the last 60 days, a node says so in its status (`certificate_warning`, which `windlass status` prints) and in its log every hour. Each node
exports the date as a metric, and an alert reads the earliest. The warning is not among `Status.warnings()`: a first draft put it there, but `windlass cluster`
takes those for a shortage while it waits for a cluster to be ready.

**Test.** `ExpiringCertificateIT`, and a case in `alerts-test.yml`.

**Cost.** None. The status speaks only for the node that answers, and the authority's own certificate, which lasts 20 years, is not watched.
