# The promises that are new in 0.7.0, and what judges each

**Problem.** The last check before the release must judge every promise, but the outside checks were written for earlier releases. This list comes from the interface and the manual, and says which check covers what.

**The checks.** *Checker* is `windlass check local`, with the options in the row. *Fuzzer* is the independent Python load of [the first](breaking-0.7.0.md) and [the second](breaking-forgetting-and-reused-rows.md) attempt to break this release, which runs on the manual clock.
*Script* is an outside reproduction of a former bug. Names in code font with a capital are the project's own tests, which are listed by their subject and were not read for this list.

| # | Promise | Judged from outside by | Own tests |
|---|---|---|---|
| | **Caps and kinds** | | |
| 1 | A window is exactly the components of its links that bind, in whatever order they arrived. | Checker with `--cap` and `--bind-kinds`; fuzzer | `CapsIT`, `CappedRunTest` |
| 2 | An id is full from the first window with more neighbours than its cap, until a window in which it is unseen. `full`, `binds` and `/v1/full-accounts` say so. | the same | `CapsTest` |
| 3 | Paths and histories cite only links that bind. Both settings survive a restore. | Fuzzer | `CapsIT` |
| | **Removal and expiry** | | |
| 4 | A removal from anywhere, of any size, takes effect whole in one window, and windows go on meanwhile. | Checker with `--retract`; `run-repair` with `BULK`; fuzzer, and its script for large removals | `LargeRemovalTest`, `HeightRepairTest` |
| 5 | With `--forget-unlinked`, an account is unseen from the window in which an expiry removes its last link, until a link names it. Splits and watch events list it, its tags stay, and it is no longer full. | Checker with `--expire` and that option; fuzzer | `ForgettingIT`, `ForgettingRunTest` |
| 6 | A request forgets nobody, and wins against an expiry with the same `until`. Each expiry keeps its setting. | Fuzzer | `ForgettingTest` |
| 7 | No kept window shows an id that took over a row later. An id that comes back has its tags, and is still retracted if it was. | Fuzzer with changing ids. The checker keeps 1,440 windows, so **it reuses no row** in a shorter run. | `ReusedRowsTest`, `ChurnRunTest` |
| 8 | A graph of constant size keeps a constant memory and disk. | Scripts `gone-accounts-fill-the-cluster`, `rebuilds-fill-the-disk`, `steady-removals-fill-the-disk` | `BudgetTest` |
| | **Searches** | | |
| 9 | `near` and `near-each` give least distances, `busy`, `via` and tags. Every distance but the last is whole, and a query always gives the same accounts. | Checker; fuzzer | `NearIT` |
| 10 | A shortest path has the fewest links, and no busy account between its ends. | the same | `NearTest` |
| 11 | A preview lists what the retraction would leave, and changes nothing. | the same, for rings of under 100,000 | `NearTest` |
| | **The Redis protocol** | | |
| 12 | A reply has one window, none older than any client has been shown, and that window's values. A failure is `TRYAGAIN`, and never nil. | Checker; fuzzer. **Neither judges a reply of only nils,** which names no window. | `RespIT` |
| 13 | It has the TLS, tokens, revocation and audit log of HTTP. | **nothing** | `RespIT`, `RespServerTest` |
| | **Restores and disks** | | |
| 14 | A cluster that waits for its restore takes no write. After it, no window closes before `windlass replay`, or past a writer's mark, so no order of steps makes a link late. | Checker with `--restore-onto`; the replay's script; scripts `go-live-during-a-replay`, `ingest-killed-after-a-restore`, `source-before-*`, `writer-late-after-a-restore` | `ReplayIT`, `AwaitedRestoreIT` |
| 15 | A replayed link that a retraction may have removed is reported, and a replayed tag is not dated back. | Scripts `correction-removed-after-a-restore`, `tag-dated-back-after-a-restore` | `RestoredRetractionsTest`, `RestoredTagsTest` |
| 16 | A restore brings no revoked token back unless it is told to. | Script `revoked-token-returns-in-a-restore` | `RestoredTokensIT` |
| 17 | With four nodes or more, acknowledged links survive two disks that lose their last 2 s, and a node that is put back from a snapshot of its memory. | **nothing** in a run under load | `ReceiptsTest`, `RestoredMemoryTest` |
| 18 | Data of 0.6.0 opens whole, also with a retraction or a rebuild under way. | Fuzzer with an upgrade | `UpgradeIT` |
| | **Files and replies** | | |
| 19 | An export, loaded into a new cluster, gives the same accounts, rings and tags. | Fuzzer with an export | `ExportIT` |
| 20 | A tag that is sent with a time shows in no earlier window. | The replay's script | `IngestTagsIT`, `DatedTagsTest` |
| 21 | `--link`, `--where`, folders and Delta tables give the table's links, and no others. | Scripts `partition-folders-ignored`, `delta-removed-files-count`, `non-matches-join-rings`, `list-in-a-cell-is-one-id` | `FolderTest`, `WhereTest` |
| 22 | A new cluster refuses reformatted numbers and hashes of the empty text. | Scripts `http-takes-reformatted-ids`, `hash-of-nothing-joins-rings` | |
| 23 | A path names an unseen end. A history gives null for what it cannot know. A stream that resumes on another cluster gets a gap. | Scripts `path-hides-unseen-account`, `history-keeps-an-old-size`, `bare-number-resumes-on-a-new-cluster` | `HistoryFiguresTest`, `ResumedStreamsTest` |

**For the 30-minute check.** `outside-check/run` knows none of 1 to 13, and `run-repair` only 4. So run the checker with `--retract`, `--cap`, `--bind-kinds`, `--expire`, `--forget-unlinked` and `--restore-onto`, and beside it the fuzzer with changing ids and a small `--keep` for 6 and 7.
Nothing independent of the project judges 1 to 12 on the wall clock.
