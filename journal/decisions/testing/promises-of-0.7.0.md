# The promises of 0.7.0, and what judges each

**Problem.** The last check before the release must judge every promise, but the outside checks were written for earlier releases. This list comes from the brief, the interface, the manual and the changelog, and says which check covers what.
[The last check](checking-0.7.0.md) has the runs.

**The checks.** *Checker* is `windlass check local`, with the options in the row. *Fuzzer* is the independent Python load of [the first](breaking-0.7.0.md) and [the second](breaking-forgetting-and-reused-rows.md) attempt to break this release, which runs on the manual clock.
*Second checker* is the pair of Python programs `outside-check/run` and `run-repair`. *Third checker* is a Python load and judge that was [written for the last check](checking-0.7.0.md#the-third-checker). All three checkers run on the wall clock, and only the first is in the repository.
*Script* is an outside reproduction of a former bug. Names in code font with a capital are the project's own tests, which are listed by their subject and were not read for this list.

## The brief

| Promise | Judged from outside by |
|---|---|
| An acknowledged link survives any crash, and is in the window of its time. Any other is rejected explicitly. | All three checkers compare each window's links with the verdicts. |
| A window is exactly the components of the links up to its end, and never a partial result. | All three recompute the windows. |
| Windows are published in order, and a read sees one whole window. | All three compare each read with the window that it names, and with what any client had been shown. |
| Failures may delay, but nothing wrong is published. | All three, with kills, pauses, cut networks, and empty and old disks |
| A window can be read within 90 s. | The second checker judges each window, with windows of 2 s. The others report the worst lag. |
| A hub of 3 million, a bridge between giants, 1,000 nodes, and no growing backlog | **No checker.** Their hubs have under 100,000 links. The [benchmarks](../../../docs/performance.md) have these sizes, and compare their answers. |

The promises of releases up to 0.6.0, such as writers, keys, tags, zones and Kafka, keep [their judges](checking-0.5.0.md#which-record-judges-which-promise).

## New in 0.7.0

| # | Promise | Judged from outside by | Own tests |
|---|---|---|---|
| | **Caps and kinds** | | |
| 1 | A window is exactly the components of its links that bind, in whatever order they arrived. | Checker with `--cap` and `--bind-kinds`; third checker; fuzzer | `CapsIT`, `CappedRunTest` |
| 2 | An id is full from the first window with more neighbours than its cap, until a window in which it is unseen. `full`, `binds` and `/v1/full-accounts` say so. | the same | `CapsTest` |
| 3 | Paths and histories cite only links that bind. Both settings survive a restore. | Checker, with `--restore-onto` for the restore; third checker; fuzzer | `CapsIT` |
| | **Removal and expiry** | | |
| 4 | A removal from anywhere, of any size, takes effect whole in one window, and windows go on meanwhile. | Checker with `--retract`; `run-repair` with `BULK`; third checker; fuzzer, and its script for large removals | `LargeRemovalTest`, `HeightRepairTest` |
| 5 | With `--forget-unlinked`, an account is unseen from the window in which an expiry removes its last link, until a link names it. Splits and watch events list it, its tags stay, and it is no longer full. | Checker with `--expire` and that option; third checker; fuzzer | `ForgettingIT`, `ForgettingRunTest` |
| 6 | A request forgets nobody, and wins against an expiry with the same `until`. Each expiry keeps its setting. | Third checker, which never changes the setting; fuzzer | `ForgettingTest` |
| 7 | No kept window shows an id that took over a row later. An id that comes back has its tags, and is still retracted if it was. | Third checker, which keeps 40 windows; fuzzer with changing ids. The checker keeps 1,440 windows, so **it reuses no row** in a shorter run. | `ReusedRowsTest`, `ChurnRunTest` |
| 8 | A graph of constant size keeps a constant memory and disk. | Scripts `gone-accounts-fill-the-cluster`, `rebuilds-fill-the-disk`, `steady-removals-fill-the-disk` | `BudgetTest` |
| | **Searches** | | |
| 9 | `near` and `near-each` give least distances, `busy`, `via` and tags. Every distance but the last is whole, and a query always gives the same accounts. | Checker; fuzzer; third checker, but for the last clause | `NearIT` |
| 10 | A shortest path has the fewest links, and no busy account between its ends. | the same | `NearTest` |
| 11 | A preview lists what the retraction would leave, and changes nothing. | the same. Only the third checker compares the pieces of rings of over 100,000. | `NearTest` |
| | **The Redis protocol** | | |
| 12 | A reply has one window, none older than any client has been shown, and that window's values. A failure is `TRYAGAIN`, and never nil. | Checker; fuzzer; third checker. A reply of only nils names no window, and only the third checker asks that it fit one which it may have read. | `RespIT` |
| 13 | It has the TLS, tokens, revocation and audit log of HTTP. | Third checker, but not `--audit-reads counts` | `RespIT`, `RespServerTest` |
| | **Restores and disks** | | |
| 14 | A cluster that waits for its restore takes no write. After it, no window closes before `windlass replay`, or past a writer's mark, so no order of steps makes a link late. | Checker with `--restore-onto`; the replay's script; scripts `go-live-during-a-replay`, `ingest-killed-after-a-restore`, `source-before-*`, `writer-late-after-a-restore` | `ReplayIT`, `AwaitedRestoreIT` |
| 15 | A replayed link that a retraction may have removed is reported, and a replayed tag is not dated back. | Scripts `correction-removed-after-a-restore`, `tag-dated-back-after-a-restore` | `RestoredRetractionsTest`, `RestoredTagsTest` |
| 16 | A restore brings no revoked token back unless it is told to. | Script `revoked-token-returns-in-a-restore` | `RestoredTokensIT` |
| 17 | With four nodes or more, acknowledged links survive two disks that lose their last 2 s, and a node that is put back from a snapshot of its memory. | Third checker, for the disks. **Nothing** for the snapshot of memory. | `ReceiptsTest`, `RestoredMemoryTest` |
| 18 | Data of 0.6.0 opens whole, also with a retraction or a rebuild under way. | Fuzzer with an upgrade | `UpgradeIT` |
| | **Files and replies** | | |
| 19 | An export, loaded into a new cluster, gives the same accounts, rings and tags. | Fuzzer with an export | `ExportIT` |
| 20 | A tag that is sent with a time shows in no earlier window. | The replay's script | `IngestTagsIT`, `DatedTagsTest` |
| 21 | `--link`, `--where`, folders and Delta tables give the table's links, and no others. | Scripts `partition-folders-ignored`, `delta-removed-files-count`, `non-matches-join-rings`, `list-in-a-cell-is-one-id` | `FolderTest`, `WhereTest` |
| 22 | A new cluster refuses reformatted numbers and hashes of the empty text. | Scripts `http-takes-reformatted-ids`, `hash-of-nothing-joins-rings` | |
| 23 | A path names an unseen end. A history gives null for what it cannot know. A stream that resumes on another cluster gets a gap. | Scripts `path-hides-unseen-account`, `history-keeps-an-old-size`, `bare-number-resumes-on-a-new-cluster` | `HistoryFiguresTest`, `ResumedStreamsTest` |
| | **Added on a second reading** | | |
| 24 | On one connection of the Redis protocol, replies come in order and no window goes back. A bad command gets an `ERR`. | Third checker, but for bad commands | `RespServerTest` |
| 25 | A node or a restore with other caps or kinds is refused. | **nothing** | `CapsIT` |
| 26 | A retraction without `seen` may overtake one with it. A link that both match still counts for the one with the earlier `until`. | Third checker | |
| 27 | A window is a 410 only once it is no longer kept, also if it expires during the read. | Third checker; second checker with `--kept` | |
| 28 | A batch that waits in a paused node counts once, although clients now send it straight to its owner. | An adapted copy of the script `kafka-paused-node-counts-twice` | |
| 29 | A cluster without all its links answers searches and previews with a 409. | **nothing** | |
| 30 | `lookupAsync` and the Python package leave a failed node within their deadline. | **nothing** but `bench lookups --faults` | the clients' tests |

**Wrong in the manual.** The page of guarantees had no row for caps, searches, previews, forgetting or the Redis protocol, and its promise of exact windows ignored caps. The page on caps said that only a retraction ends an id's being full, although forgetting does too.
