# A moved account without a link got one, and was then forgotten

**Found by** the tester of leads (a model). The invented link was a known issue.

**How it showed.** Two accounts whose only link was retracted stayed for good in the old cluster. The new one had the same `--expire` and `--forget-unlinked`, and lost them after the age.

**Cause.** No row of input made an account without a link, so the load linked each to itself. That link expired.

**Fix.** There is such a row now. See [the decision](../../decisions/files/loading-what-links-cannot-tell.md).

**Test.** `MoveIT`. `ExportIT` asserted the invented link, and now asserts that a second export has exactly the first one's links.

**Cost.** A cluster of the job `propagation` cannot load an export that has such accounts.
