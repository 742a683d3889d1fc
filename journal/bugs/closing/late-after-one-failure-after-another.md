# A client that met one failure after another was late

**Found by** a tester of the fixes to closing (a model), as a lead from reading `Delays.forget`. I found the second case while reading for the first. Both were shown only in the simulation.

| How it showed | Cause | Fix | Test in `ChainedWaitsTest` |
|---|---|---|---|
| Five nodes lost power in turn, 6 s apart, each just before a client called it. Its link was late. | An absence was forgotten 10 s after it had settled. The chain of waits from the due time then had no beginning, and ended. | Absences, sightings and heads stay until the first open window ends after them. At most 256 past absences are kept. | `aClientMayMeetOneFailure…` |
| A client met a closed port, and then a node that had long been silent. The first node was back within a second, and the link was late. | Absences were chained in the order in which they began. After the silent node's 6.25 s the other absence was over, and added nothing. | The chain is also run with the nodes that are back first, and the later result counts. | `aClientMayMeetABriefCrash…` |

Both tests failed on each of three seeds before. `DelaysTest` has the cases for sightings, heads and the limit.

**Guessed wrongly.** The second case passed with 60 clients, since those that met only the silent node showed a queue, and kept the window open. It takes a single client.

**Cost.** While one node after another fails, every 6.25 s or faster, windows [wait until the bound](flapping-node-chains-the-waits.md) even in an idle cluster. A past absence is kept only if another node's overlaps it,
so one node that keeps failing costs no more than before: a client does not go from a time-out straight back to the same node.
That holds only while all others are up, as the tester of this fix (a model) showed. With one of five nodes dead and another paused for 4.2 s in every 6 s, the worst lag rose from 32 s to 85.5 s, and from 57 s to 91 s
if the coordinator went silent too. It was normal 20 s after the pauses. We kept the fix, since a client may go back and forth between a closed port and the other node, and late links are worse. Beside a dead node that is silent the wait is needless.

**Not covered.** Two orders are exact for two absences. Among three or more that overlap, another order could take longer than both.

## Leads that closed no window early

- **Holds age while no renewal gets through.** They age by no more than the time that passes, to within one write of the lease, so a hold lasts the `ttl` that is promised.
  One of 5 s that is renewed every second outlasts each simulated failure of the coordinator (`HoldTest.theShortestHold…`). The Java client asks for 30 s, and the Kafka source by default for five minutes.
- **The watermark moves back before the first plan.** It does, after a watermark call and `go-live`. But neither call succeeds before the plan, and no link has a verdict yet (`ClientsPartTest.aWatermarkAndASwitch…`).
- **Voters that wait at the boot gate get no minute of doubt.** The minute is for a clock to be set, and theirs have had it. What remains is the known issue of clocks that stay wrong, and a lead about a jump at the gate.
