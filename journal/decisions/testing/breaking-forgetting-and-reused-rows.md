# Trying to break forgetting and reused rows

**Problem.** `--forget-unlinked`, freed rows, the expiry that reads only what comes due, and removals beside a partial flood had been tested only by their authors. Two older outside checks had never run on this release.

**Outcome.** No link was lost, and no reader saw an id that had taken over a row. One wrong answer was found, and is fixed by `b082313b`. The older checks ran only in part: the load average was mostly 70 to 270 on 32 cores, so no time was judged.

## The method

The fuzzer of [the first attempt](breaking-0.7.0.md) got ids that change with every window, of which some come back, and its recomputation got the manual's rule for forgetting. It keeps 5 to 8 windows, so that rows are freed early.
One thread reads windows that are about to go or have just gone, and another follows a watchlist. New faults are cut ports, an old disk, a new node, and a restart with another `--keep`.
*Small limits* means a build whose `Effort` is 30 to 1,000 times smaller, so that small graphs meet sweeps and prepared removals, and mostly rebuilds too. Most runs used only the JVM's first compiler, to save processor time.

## The wrong answer

The manual says that a link which a request and an expiry both match counts for the request, if their `until` is equal. That failed if the request has `seen` as well as names: the ends were forgotten, where they should stay alone.

To see it, use one-second windows and `--expire '*=2s' --expire-every 4s --forget-unlinked`, and send `ann,bob,100`. In window 3, retract that pair with `"seen": {"from": 500, "to": 600}`. From window 4 on, `ann` was a 404. Without `seen` she stayed.
The simulation could not find this, since its oracle copied the behaviour. **The runs with forgetting from 8007 to 8013 left such requests out.** On `99eff9e8`, this case passes, and so does seed 8003, over 51 windows without faults.

## Every run

| Build | Seed and settings | Nodes | What it reached | Result |
|---|---|---|---|---|
| `f0033189` | 8001: small rings, text ids | 1 | 144 windows, 78,000 ids. A first start ended in the script's own syntax error. | exact |
| | 8002: caps, a restore of an earlier window | 3 | 58 windows, a kill, a cut, a kill of all | exact |
| `3e1743eb` | 8003, twice: small limits, caps | 1 | 31 windows | **4 accounts wrongly forgotten** |
| | 8004: small limits, minutes as windows | 1 | 403 retractions, a rebuild, a longer `--keep` | exact |
| | 8006: small limits | 3, then 4 | 4 rebuilds, a new node, 2 cuts | exact |
| | 8007: small limits, caps, a giant, a restore during a rebuild | 1 | 6 rebuilds, 2 faults | exact |
| | 8008: small limits, an upgrade from 0.6.0 with 8 retractions pending, which turns forgetting on | 1 | 2 rebuilds, 3 faults | exact |
| | A hub of 40,000, a bad feed and a bridge among 560,000 ids | 3 | 2 prepared removals, 2 rebuilds, kills and a restore | exact |
| `eb41aa5e` | 8009: small limits, caps | 3 | 4 rebuilds, 9 faults, an empty and an old disk among them | exact |
| | 8010: a giant, in 500 MiB | 1 | 167,000 ids, a rebuild, a kill | exact |
| | 8011: small limits, caps, no forgetting, a restore during a rebuild | 1 | 33 rebuilds, 4 faults | exact |
| `466fb9c8` | 8012: small limits, and an export into a new cluster | 1 | 6 rebuilds, 4 faults, about 37,000 reused rows | exact, with the tags of 151 gone ids |
| | 8013: caps, a restore of an earlier window | 3 | 143,000 ids, 2 changes of `--keep`, an old disk. About 104,000 reuses of a row, repeated work included. | exact |

Only the last two in the table counted reused rows, by a line added to their build. In each run of the fuzzer, 2 to 20 windows got every kind of read.

| Older check | Build | Result |
|---|---|---|
| `outside-check/run --faults all --light`, seed 8100 | `f0033189` | **Stopped with no result.** On eight shared cores it got through one fault in seven minutes. |
| The same, seed 8101, for 420 s | `3e1743eb` | The promises held, through 9 of its 63 faults, with 1.5 million links. |
| The same with a list of faults, seed 8102 | `eb41aa5e` | **Failed** in its 18th fault, with 6 violations, through the way in which it was run: see below. Its other rules held, but it never read all windows again. |
| That fault and two more, run rightly | `466fb9c8` | The promises held. In all, 29 of the 63 faults were met. |
| `run-repair`, seed 8103, for 110 s, with large retractions and expiry | `466fb9c8` | All rules held, through 3 faults and 193,000 removed links. |
| 196 of the 232 scripts of `run-all` | all four | 193 passed. `start-short-of-cpu` fails, as the known issues say, and `repeats-hold-windows-past-their-bound` was known to be out of date. `kafka-paused-node-counts-twice` could not check, twice. |

**The false alarm.** `WINDLASS_JAVA_OPTS` in the environment replaces that check's own flags, one of which turns on a log line that it waits for. It gave up after 90 s, although the partition had recovered in 0.5 s.
It then ended a client before that had recorded its change of the deny-list, which by the record's times explains the four reads that showed an unexpected entry.

**Left open.** In `kafka-paused-node-counts-twice`, no batch went to the paused node. The script pauses a node that owns no partition, and the client now sends each batch to the node that stores it.
These scripts were not run: `backlog-under-a-hold`, `change-feed-deletes-link`, `change-without-trace`, `client-queue-late-after-429`, `clone-mixed-in`, `comma-beats-space`, `config-drops-parameters`, `config-misreads-several-rules`, `console-behind-proxy`, `corrected-file-accepted-but-absent`, `cut-chunked-body-counts`, `cut-export-looks-whole`, `cut-voters-take-turns`, `data-open-to-all-users`, `deny-list-fails-after-change`, `departed-host-resumes-tls`, `digit-dates-misread`, `example-job-runs-out-of-heap`, `export-gives-up`, `far-link-pins-input`, `frames-resent-for-ever`, `go-live-before-caught-up`, `go-live-during-a-replay`, `hash-of-nothing-joins-rings`, `http-takes-reformatted-ids`, `idle-time-out-eats-body`, `idle-time-out-eats-body-forced`, `two-nodes-stop-publishing`, `undeletable-damaged-store`, `unknown-option-retracts`, `watch-after-raising-keep`, `watch-events-lack-charset`, `watch-feed-resumes-without-a-gap`, `watch-forgets-latest-removal`, `watch-readers-share-nothing`, `writer-late-after-a-restore`.

**Not tried.** Forgetting on the wall clock, or reused rows in a cluster that is short of memory. Reused rows in a graph of over 170,000 ids. Retiring or replacing a node while rows are reused. No fault was aimed at a flood or a sweep.

## The tests that were changed

Every change that removes a line from a test was read, from `921e07a9` to `99eff9e8`. Those that are not listed are renamings, additions, or stricter.

| Test | Change | Judgement |
|---|---|---|
| `InterfacesIT`, sizing | The link store is off. | **Narrower.** Its limits are the same, but it no longer runs with the default settings. It is no fault test. |
| `NettyNetworkTest`, a flood of light frames | The frame that must get through is now a light one, sent again and again. It was one frame on the control connection. | **Another claim.** A new test shows that control frames come on another thread, so the two together cover the old one. |
| `BackupIT`, going live beside a Kafka group | A mark that is over 20 s old is moved up first. | As strict on a quick machine. On a slow one it tests a later mark than the backup's. |
| `BackupIT`, five nodes | It waits for a window of the present. | As strict |
| `ResizeIT.awaitEnd`, and other waits for a process | They no longer go by a process id alone. `ResizeIT` goes by the lock on the node's file. | As strict |
| The console's tests | Clicks wait until the view has been read, toasts are recorded, one hold lasts an hour, and one fixture turns off the page's limit of 30 s. | The same assertions. They no longer meet a click during a refresh by chance, so that needs tests of its own. |
| `ForestPackingTest` | The largest size that is packed fell from 2^34 to 2^33. | It follows the design, and asserts that a larger one is not packed. |
| `LateWindowsTest`, a flood in a closed window | 1 to 100 messages, where it took 10 to 1,000 | Stricter above, and it still asks for some work. |
| `HarmedCopiesIT` | It works out the name of the accounts' file. | As strict |
| `NearTest`, a clique | It follows one kind, and has a second case. | Not weaker |
| `SameClusterTest`, a source of 0.3.0 | Deleted | It went with its code. The changelog says that such a source may now skip links. |
| The runner of tests | Busy timed classes get eight cores, and fewer classes run at once on a slow host. | No limit changed, but **those limits are easier to meet**, and no longer show what four cores can do. |
