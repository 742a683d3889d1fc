# After an upgrade from 0.4.0, --late restamp rejected the group's backlog

**Found by** the tester of clients (a model), with real brokers.

**How it showed.** A source of 0.4.0 was stopped for longer than `--max-hold`. The new one counted 0 of 100 records, whose windows had "closed before this group began".

**Cause.** That release noted no beginning, so the upgrade was taken for it.

**Fix.** If a partition's last record counted, its window was open after the group began. That window stands in for the beginning.

**What is left.** A partition whose last record was rejected, or that has had no link, still begins at the upgrade. It may be in the middle of links that the cluster has from a backup.

**Tests.** `StoredGroupsTest.oneOfRelease4HasItsBacklogRestamped`.
