# A new node lacked its job's own call

**Found by** the tester of the operator's tools (a model), from an earlier tester's lead. Storing the settings had caused it.

**How it showed.** A node of a `kmeans` cluster was started on an empty disk without `--job`. It answered `/v1/nearest-centre` with a 404.

**Cause.** The routes are made before the voters are reached, and that call was added only if the node's own options named the job.

**Fix.** A node that has yet to learn its job has the route, and checks the job at each call, as the calls of the components job do.

**Test.** `BeforeTheSettingsTest.aJobsOwnCallIsRouted…`.
