# Modules for one job each, and packages without a cycle

## Problem

The brief asks for an engine, but `server` knew one job. It had 24,346 lines for HTTP, security, the components' calls, file reading and every
command, and 35 of its files imported `components`. Any new call meant an edit to `Routes`, `Backend` and `Ingest`. In `engine`, 20 of 23
packages formed one cycle.

## The server

| Option | Verdict |
|---|---|
| Move files only, and let `server` keep its dependency on `components` | Not built. The shared files would have had to change again under the features. |
| One large plug-in with routes, decoder, filter, commands and backup parts | Not built. Most of its methods would have had one caller. |
| `JobService` gives routes. A route that takes input calls `Ingest.submit` with its own decoder and `Screen` | Chosen. It has one method that must be written, and three with defaults. |

Services are found with `ServiceLoader`, since `NodeCommand` is in `server` and cannot name them. The components' service is installed on every node,
whatever the job, because 0.4.0 answers its calls with 501 there, and serves the console.

What it does not do:

- **Commands are not in the interface.** `Main` lists them, in `cli`, which may know every job.
- **A user's jar cannot add calls.** That would make `Backend`, `Call` and `Reply` a public API.
- **A backup's description still has fields for the deny-list and watchlists,** as `SavedLists`. They are part of four released formats.
- A few messages and help texts in `server` still speak of links and components.

`server` keeps the client as a run-time dependency that it never calls, because the manual runs programs with `server/target/lib/*`. For the same reason the
release's folder of jars is still named `server`.

Tests share their helpers through the module `fixtures`. A test jar would have been less code, but the launcher builds with `maven.test.skip`, which makes none.

## The cycle

We expected to have to split `NodeContext`, which 65 files use. A list of the edges that close cycles showed otherwise. The root package held both the values
that everything imports, such as `EngineException`, and `Node`, which imports everything. And the record `Platform` named the memory account and the page pool,
which themselves run on the platform's interfaces. Moving four classes and turning one constant round left no cycle, with `NodeContext` untouched.
`cluster`, `server` and `cli` had the same fault, and needed five moves between them.

So the packages are layered, but `NodeContext` still hides which of its nine parts a class needs.

## What went wrong

Making a window's `accounts` and `components` a service's fields moved them to the end of the JSON. That is the same JSON, but `StoredFormatsIT` looked for
the text with its comma, as a user's script might. The order is pinned again.

## The Kafka source and the remote commands

`kafka` had 70 classes in one package, and `cli/remote` had 64. Nothing showed which class builds on which, and names such as `Sequel` and `Scouts` said nothing to a stranger.

I listed which class uses which, put them in layers by job, and printed every use that pointed upwards. The commands had two, a constant and a nested record. The source had about twenty. Most were constants and small static functions in the wrong class, and three needed a decision:

| Cycle | Decision |
|---|---|
| The bookmarks and the delivery of batches use each other. | One package, `delivery`. A bookmark is stored in the same write as its batch, so they are one mechanism. My first draft had two. |
| `Closer` looks at each `Feed`, and a feed asks `Closer` about time. | `Closer` sees only the five methods of `OwnPartition`. |
| The parser reads headers that `DeadLetters` writes. | `LetterHeaders`, at the bottom. |

Each now has eleven packages, the largest with 14 classes. **The price is about 500 more `public` declarations,** since Java has nothing between a package and everybody. A program on the compiler's own tree
made public only what another package uses. `ArchitectureTest` keeps the layers free of cycles.

Earlier entries of this journal use the old names:

| Was | Is | Was | Is |
|---|---|---|---|
| `Beginning` | `FirstBookmark` | `Sighting` | `PartitionSighting` |
| `Entry` | `ParsedRecord` | `Standing` | `PartitionTime` |
| `Floors` | `TimeBounds` | `Tally` | `VerdictCounts` |
| `Keys` | `LastingKeys` | `Times` | `LinkTimes` |
| `Leaders` | `LeaderEpochs` | `Topics` | `SourceTopic` |
| `Mark` | `RecordChecksum` | `Horizon` | `WatermarkLimit` |
| `Memos` | `BookmarkStore` | `JoinedId` | `DashedIdOption` |
| `MemosTest` | `BookmarkStoreTest` | `LastCheck` | `RetractionRecheck` |
| `Parcel` | `PendingBatch` | `Memos` of the commands | `StoredTexts` |
| `Place` | `BackupPlace` | `NamedIds` | `IdArguments` |
| `Preview` | `TimePreview` | `Pace` | `InFlightLimit` |
| `Progress` | `ReadProgress` | `PaceTest` | `InFlightLimitTest` |
| `Readers` | `ReadingGroups` | `Rejudging` | `LastingBatches` |
| `Repayment` | `OwedLetterWriter` | `Renewed` | `RefreshedValue` |
| `Scouts` | `Lookahead` | `RenewedTest` | `RefreshedValueTest` |
| `Sequel` | `RecordsAfterLeap` | `VouchedLinks` | `AllowedIdLinks` |
