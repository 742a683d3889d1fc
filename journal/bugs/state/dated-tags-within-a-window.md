# Dated changes of a tag went by their arrival within a window

**Found by** a tester of clients and connectors (a model).

**How it showed.** A history was loaded as all tags and then all removals. An account that was tagged at 08:00, cleared at 09:00 and tagged at 10:00 ended without its tag if windows lasted a day.

**Cause.** A change's time only chose its window.

**Fix.** Partition 0 drops a dated change that is earlier than the last one of its account and tag in that window (`TimeOrder`). [The decision](../../decisions/state/which-change-of-a-tag-counts.md) has the options.

**Tests.** `IngestTagsIT.datedChangesOfOneWindow…`, which was an expected failure, and `TagOrderTest`, which cuts random windows into passes or lets them share one.

**Cost.** Nine more bytes in each dated row of input. Until a window with several passes ends, partition 0 has a row for each account and tag with a dated change. Changes that 0.7.0 logged still go by arrival.
