# Planned stops lost the audit log's counts of reads

**Found by** the tester of the operator's tools (a model).

**How it showed.** With `--audit-reads counts`, none of 100 reads was in the log after `windlass nodes restart`. After SIGTERM, between 200 and 1,650 answered reads were missing.

**Cause.** The counts were written once, by a shutdown hook. A node that departs ends with `Runtime.halt`, which runs no hook. And one that gets a signal goes on answering while another hook announces its stop.

**Fix.** A departure writes the counts too. After that write, each read's count is written before it is answered, so it does not matter when the process ends. Refusing those reads would have cost availability in every restart.

**Test.** `AuditTest.aReadThatAStoppingNodeAnswersIsCountedFirst`, and `ReadCountsIT`.

**Cost.** A departing node waits for its disk for up to 5 s, or 250 ms if its certificate is expiring.
