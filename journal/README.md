# The journal

Why Windlass is as it is: the options that were tried, their numbers, and what failed. An entry is true of the commit that added it,
and names classes as they were then. One that is superseded says so at its top. The [manual](../README.md#documentation) describes the present.

## Read these first

| Entry | The question that it answers |
|---|---|
| [Propagation or contraction](decisions/loop/propagation-or-contraction.md) | Which loop has the better worst window? |
| [The contraction loop](decisions/loop/contraction-loop.md) | How do hubs and merging giants stay cheap? |
| [The links that joined](decisions/loop/the-links-that-joined.md) | Which links explain a ring, whatever order they came in? |
| [A backlog in one loop](decisions/loop/a-backlog-in-one-loop.md) | How do waiting windows share supersteps without mixing? |
| [History in short windows](decisions/loop/history-in-short-windows.md) | What does a window of thirty links cost, and why? |
| [Passes that stay done](decisions/loop/passes-that-stay-done.md) | How can a window be larger than memory, and a failure cost one pass? |
| [Where the time goes](decisions/loop/where-the-time-goes.md) | What do windows wait for on twelve machines and on fifty, and what is the limit? |
| [Twelve machines with heights](decisions/loop/twelve-machines-with-heights.md) | What do they wait for once links are removed from inside a giant? |
| [What a window waits for](decisions/loop/what-a-window-waits-for.md) | Why was a window late on half-idle machines, and what shortened a superstep? |
| [Closing by delays](decisions/closing/closing-by-delays.md) | When may a window close if senders say nothing? |
| [Named writers](decisions/closing/named-writers.md) | When may it close if they do? |
| [Who closes after a restore](decisions/closing/who-closes-after-a-restore.md) | How can senders that do not know of each other replay without a loss? |
| [An hour of keys](decisions/ingest/an-hour-of-keys.md) | How does each of millions of retries get its first verdict? |
| [Fewer hops for a batch](decisions/ingest/fewer-hops-for-a-batch.md) | What can a request save, and where is its floor? |
| [State in pages](decisions/state/state-in-pages.md) | Why is state outside the heap? |
| [Taking links back](decisions/state/taking-links-back.md) | How can a link be removed exactly? |
| [Repairs beside the windows](decisions/state/repairs-beside-the-windows.md) | How do removals keep slow supersteps from holding windows up? |
| [Repairs on fifty machines](decisions/state/repairs-on-fifty-machines.md) | Why were they slow there, and what is left? |
| [A rebuild in bounded steps](decisions/state/a-rebuild-in-bounded-steps.md) | How can all labels be made again while windows stay on time? |
| [Splitting the forest](decisions/state/splitting-the-forest.md) | How does the cost of a removal follow what splits off? |
| [Removal by heights](decisions/state/removal-by-heights.md) | How can a removal cost the same in a ring of any size? [The plan](decisions/state/removal-by-heights-plan.md) has its stored format. |
| [Windows before repairs](decisions/state/windows-before-repairs.md) | How does a removal keep out of the way of windows that are behind? |
| [Preparing a large removal](decisions/state/preparing-a-large-removal.md) | How does a hub or an expiry go without a rebuild? |
| [Meeting a partial flood](decisions/state/meeting-a-partial-flood.md) | Why does the first removal in a giant not wait for all heights? |
| [Peeking searches](decisions/state/peeking-searches.md) | How do the first removals in a giant do half the work? |
| [Detours in deep rings](decisions/state/detours-in-deep-rings.md) | Why was a grid slow, and how is a removed link shown to be harmless there? |
| [A hub costs what it cuts off](decisions/state/a-hub-costs-what-it-cuts-off.md) | How are millions of cut-off accounts found with one read each? |
| [Urgent work gets overtime](decisions/state/urgent-work-gets-overtime.md) | How does a hub get time on a cluster that has none to spare? |
| [Freeing rows](decisions/state/expiry-and-freeing-rows.md) | How does a new id get the row of an account that is gone? |
| [Forgetting accounts](decisions/state/forgetting-accounts.md) | How does an account go with its last link? |
| [Finding what expires](decisions/state/finding-what-expires.md) | How does an expiry read only what is due? |
| [Thirty minutes of churn](decisions/state/thirty-minutes-of-churn.md) | Do memory, disk and lag level off while links and ids come and go? |
| [Links that bind](decisions/state/links-that-bind.md) | How do caps keep rings apart without a read for each link? |
| [Repeats at capped ids](decisions/state/repeats-at-capped-ids.md) | How can a repeated link skip the count of neighbours, and stay exact? |
| [Standbys or scattered restore](decisions/state/standbys-or-scattered-restore.md) | What does a quick failover cost? |
| [Memory and disk as budgets](decisions/state/memory-and-disk-budgets.md) | How does a full cluster refuse instead of dying? |
| [Two old disks outvoted a third](decisions/storage/two-disks-outvote.md) | When may a ledger end? |
| [Sealing on one witness](decisions/storage/sealing-on-one-witness.md) | Why may two of a ledger's three copies be down? |
| [Receipts on a fourth node](decisions/storage/receipts-on-a-fourth-node.md) | How is a disk found out that has lost only its last moment? |
| [The boot gate](decisions/storage/boot-gate.md) | Why can ZooKeeper not be trusted with an old disk? |
| [Directives and reports](decisions/cluster/directives-and-reports.md) | Why does the coordinator never retry? |
| [One model of health](decisions/cluster/one-model-of-health.md) | When is a node given up? |
| [Reads without a leader](decisions/reads/reads-without-a-leader.md) | How does a read never go back, with no clock? |
| [Lookups in batches](decisions/reads/lookups-in-batches.md) | What does a lookup cost once many share each message? |
| [Fewer passes and merges](decisions/ingest/fewer-passes-and-merges.md) | What does a link cost, and how far is that from its floor? |
| [Acknowledgements that waited twice](decisions/ingest/acknowledgements-that-waited-twice.md) | Why had they become slower than in 0.6.0? |
| [The cost of a link in 0.7.0](decisions/ingest/the-cost-of-a-link-in-0.7.0.md) | How far is each goal for links from its floor? |
| [Large nodes and long loads](decisions/loop/large-nodes-and-long-loads.md) | What keeps a node from using 24 cores? |
| [The tail of lookups](decisions/reads/the-tail-of-lookups.md) | Where do the slowest lookups come from, and what did not help? |
| [The wait for a core](decisions/reads/the-wait-for-a-core.md) | What did a priority for lookups gain, and what did asking two holders? |
| [The asker walks](decisions/reads/the-asker-walks.md) | How does a lookup get round a slow node within milliseconds? |
| [Searching the links](decisions/reads/searching-the-links.md) | How does one search serve what is near, shortest paths and previews? |
| [One home for progress](decisions/kafka/one-home-for-progress.md) | How does a Kafka record count once? |
| [Fibers](decisions/project/fibers.md) | How can blocking code be replayed? |
| [One benchmark for the target](decisions/testing/one-benchmark-for-the-target.md) | What limits 200 machines with 10 billion accounts? |
| [Checking 0.5.0](decisions/testing/checking-0.5.0.md) | Which check judges each promise? |
| [Breaking 0.7.0](decisions/testing/breaking-0.7.0.md) | What did a check from outside find, and which changed tests became weaker? |
| [Deleting what costs users nothing](decisions/project/deleting-what-costs-users-nothing.md) | What could go, and what does a start pay for ordinary flags? |
| [Breaking forgetting and reused rows](decisions/testing/breaking-forgetting-and-reused-rows.md) | What did a second check from outside find? |
| [The promises of 0.7.0](decisions/testing/promises-of-0.7.0.md) | Which check judges each new promise? |
| [The whole target on twelve machines](decisions/testing/the-whole-target-on-twelve-machines.md) | Do they hold a million links and 250,000 lookups a second through faults? |
| [The brief and a deployment](decisions/testing/the-brief-and-a-deployment-on-one-machine.md) | Do a hundred small nodes still hold the brief, and what do TLS, caps and expiry cost? |
| [Checking 0.7.0](decisions/testing/checking-0.7.0.md) | What did the last check from outside record, and did each promise hold? |
| [A cluster that would not stop](decisions/testing/process-ids-come-back.md) | Why did a test hang only on a slow machine? |
| [What may run beside what](decisions/state/what-may-run-beside-what.md) | Which removals can meet, and what happens to each table when they do? |
| [The job checks its own answers](decisions/state/the-job-checks-its-own-answers.md) | Which mistakes stop a window before its commit? |
| [Mending what 0.7.0 spoiled](decisions/state/mending-what-0.7.0-spoiled.md) | How does an upgrade make wrong rings right? |
| [The last resort of removals](decisions/loop/the-last-resort-of-removals.md) | Why does a wrong estimate cost only time? |
| [One rule for the end of a ledger](decisions/storage/one-rule-for-the-end-of-a-ledger.md) | When may a ledger be sealed without a copy? |
| [Room that comes back](decisions/state/room-that-comes-back.md) | How does a full cluster get back to empty, and what is left to build? |
| [Watching calls to the disk](decisions/cluster/watching-calls-to-the-disk.md) | Who notices a call that never returns? |
| [One writer in two languages](decisions/client/one-writer-in-two-languages.md) | What keeps Python's writer the same as Java's? |
| [Slow machines](decisions/loop/slow-machines.md) | Where does the time go on twelve and 24 machines, which change gained what, and which goals are missed? |
| [Fewer packets on a slow network](decisions/reads/fewer-packets-on-a-slow-network.md) | Why did lookups make every barrier four times as slow? |
| [Setting machines aside](decisions/cluster/setting-machines-aside.md) | How is a machine found that is only slow to wake? |
| [A late cluster gets cheaper](decisions/loop/a-late-cluster-gets-cheaper.md) | Why did a cluster that was behind stay behind? |
| [Time for background work](decisions/loop/time-for-background-work.md) | When may removals use the loop? |
| [From the close to the commit](decisions/loop/from-the-close-to-the-commit.md) | Which of a window's last waits could go? |
| [The first testers of 0.8.0](decisions/testing/first-testers-of-0.8.0.md) | What did they find in 0.7.0 and in its fixes, and which leads are left? |
| [The simulation](decisions/testing/simulation.md) | What do seeded faults find? |

## By area

A decision weighs designs. A bug's entry gives its symptom, cause, fix and cost.

| Area | About | Entries |
|---|---|---|
| closing | when a window closes, and late links | [decisions](decisions/closing), [bugs](bugs/closing) |
| ingest | batches, keys and push-back | [decisions](decisions/ingest), [bugs](bugs/ingest) |
| loop | supersteps, passes and jobs | [decisions](decisions/loop), [bugs](bugs/loop) |
| state | tables, standbys, budgets and backups | [decisions](decisions/state), [bugs](bugs/state) |
| storage | ledgers and metadata | [decisions](decisions/storage), [bugs](bugs/storage) |
| cluster | health, plans, the network and resizing | [decisions](decisions/cluster), [bugs](bugs/cluster) |
| restores | restores and replays | [decisions](decisions/restores), [bugs](bugs/restores) |
| reads | lookups, exports and watchlists | [decisions](decisions/reads), [bugs](bugs/reads) |
| http | the HTTP server | [decisions](decisions/http), [bugs](bugs/http) |
| security | TLS, tokens and the audit log | [decisions](decisions/security), [bugs](bugs/security) |
| files | reading files | [decisions](decisions/files), [bugs](bugs/files) |
| kafka | the Kafka source | [decisions](decisions/kafka), [bugs](bugs/kafka) |
| client | the Java client and the commands | [decisions](decisions/client), [bugs](bugs/client) |
| console | the console | [decisions](decisions/console), [bugs](bugs/console) |
| testing | the simulation, the checker and benchmarks | [decisions](decisions/testing), [bugs](bugs/testing) |
| project | layout, formats, limits and old figures | [decisions](decisions/project) |
