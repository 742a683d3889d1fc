# Beside a full disk, `nodes restart` gave up after the first slow node

**Found by** the tester of the fixes to storage (a model), on three real nodes.

**How it showed.** One disk was full. The command restarted node 0, went on to the next at once, and exited with 1 after 15 s of 503s. Yet this is the documented way to bring in a shorter `--keep-links`.

**Cause.** The command waits between two nodes by the listing. The coordinator asks for fresh reports only if the answer would be "fully replicated". With a full disk it never is, so the listing did not show
the restart that had just been ordered. The refusals of the next call kept the cluster safe, but the client retries only for 15 s, and a restart may take minutes.

**Fix.** The command waits out a refused restart, as it does an outage.

**Dropped.** Fresh reports beside a full disk. They would slow every status, and the full node's own restart would still not show, since it is excluded.

**Test.** `RestartCommandTest`.

**Left.** Beside a full disk the command may return while the last node is still restarting. A further restart waits for that.

**Cost.** None.
