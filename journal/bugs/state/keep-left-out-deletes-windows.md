# One node's shorter `--keep` deleted the cluster's windows

**Found by** a tester of the operator's tools (a model), from the code.

**How it showed.** A cluster kept 30 days. A node that joined, or was restarted, without `--keep` had the default of one day. Once it was the coordinator, 29 days expired for good.

**Cause.** The coordinator's own settings decided, and a left-out option meant the default, whatever the cluster had kept.

**Fix.** It has two parts, since each misses a case.

- Nodes report what they were told to keep, and the longest among those that are up decides. Nothing expires until most voters are heard. That also covers a typing error.
- The metadata holds what the last node to start has kept, or else the cluster's first settings. A node that leaves an option out keeps that, if it is more than the default.
  That covers a single node, and a start of all nodes with a wrong file.

Following the record outright, as `windlass cluster` does, would delete early for somebody who removes `--keep-links 1h` to get the default back.

**Tests.** `KeepingTest`, and `SettingsTest.aNodeThatLeavesOutItsRetention…`.

**Cost.** A shorter value takes effect only once all nodes that are up have it. Going back to the default from a longer one now needs the option.
