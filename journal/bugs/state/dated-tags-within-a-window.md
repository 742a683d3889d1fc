# Dated changes of a tag go by their arrival within a window (open)

**Found by** a tester of clients and connectors (a model).

**How it shows.** A history is loaded as all tags and then all removals. An account that was tagged at 08:00, cleared at 09:00 and tagged at 10:00 ends without its tag if windows last a day.

**Cause.** A change's time only chooses its window.

**Not tried yet.** Sorting a pass's changes by time is not enough, since a window may be split into passes at any row. Partition 0 would have to keep each changed account's latest time until the window ends. A change without a time has its window's start, and would need a mark of its own, so that it still wins over what came before it.

**Test.** `IngestTagsIT.datedChangesOfOneWindow…`, which is expected to fail.
