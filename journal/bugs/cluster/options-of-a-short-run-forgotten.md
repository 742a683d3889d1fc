# A local cluster forgot the options of a run that was stopped early

**Found by** the tester of the operator's tools (a model).

**How it showed.** A cluster had `--expire dev=3m`. `windlass cluster --expire dev=90d` said "resuming", and was stopped before it was ready. The next run, without options, had the rule of 3 minutes again.
It gave no warning, and the links expired for good.

**Cause.** `windlass cluster` stores the settings of each run. A restore or a restart by hand can change them later, so the next run prefers a value on which all the nodes' copies differ from the stored one.
It took such copies to be newer. After a short run they are older.

A second cause had the same effect for a default, such as `--expire never`. Nodes are given a default only if the operator has named it, and that was remembered for one run.

**Fix.** Each run stores the options that it was given in `run/pending-options.json`, with the values that the nodes' copies had then. The file is emptied once the cluster is ready. Until then, later runs name those options to
the nodes, and a copy that still has such a value counts as older. A start that the nodes refuse takes its options back, as before.

I considered two other ways. The files' times do not survive a copy of the directory. Writing the new settings into the nodes' copies loses the fact that a default has yet to be named.

**The other way round.** If a run never got ready, and all its nodes were then restarted by hand with exactly the old value, the next run used that run's value. So a mistaken short `--keep` or `--expire` came back after it had been undone.
A copy with the old value looks the same whether its node has started since or not. So a node now leaves an empty `settings.current` beside its copy, and each run of `windlass cluster` deletes those. If every node has one, their copies count
(`PendingOptionsTest.soDoesTheOldValue…`, which failed before).

**Tests.** `ChangedSettingsIT.theOptionsOfARunThatWasStoppedBeforeItWasReadyHoldInTheNext` failed for both causes before the fix. `PendingOptionsTest` covers several short runs in a row, and changes by hand.
