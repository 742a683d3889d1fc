# The shipped configuration made a timely link late

**Found by.** The second tester of the operator's tools (a model).

**How it showed.** With `deploy/node.conf`, a link that was sent 1.5 s before its window was due, to a node that had just been paused, was `late` on its retry.

**Cause.** That file and `deploy/kubernetes.yml` set `max-retry-wait = 0s`, which ends the promise to plain senders. The steps for installing did not mention the line.

**Fix.** The line is gone from both. Their other settings, `window` and `grace`, are the defaults.

**Test.** `ConfigFileTest.theShippedFilesKeepTheDefaultSettings`.

**Cost.** A window that is due during a failure waits for retries again: 12 s in place of 2.5, as [measured for named writers](../../decisions/closing/named-writers.md).
