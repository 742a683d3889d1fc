# No alert fired while a job's records were refused

**Found by** the tester of the operator's tools (a model), from the rule's text.

**How it showed.** `WindlassPushingBack` stayed silent on a cluster that runs a user's job, however many batches got a 429.

**Cause.** The rule counted only `POST /v1/links`.

**Fix.** It counts `POST /v1/records` too.

**Test.** The last case of `alerts-test.yml`, which failed before. It was not tried with a running Prometheus.
