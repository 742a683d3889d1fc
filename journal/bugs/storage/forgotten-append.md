# BookKeeper's client forgot an append, and nothing was published again

**Found by** a tester of durability (a model), on five real nodes.

**How it showed.** One node's connections to the storage ports lost packets for 0.2 s and were reset. All nodes stayed `up`, and the status said for ever that one was "still logging input".

**Cause.** An append failed on all three copies. The client replaced one, and then two in one step, with one spare node left. `EnsembleUtils.replaceBookiesInEnsemble` swallows "not enough bookies" once it has replaced any, so the last copy stayed, and was never sent the entry again.
Nothing watched the append itself. `StallWatch` only probed its nodes, and they answered.

**Fix.** `Placement` fails with an unchecked exception, which ends the ledger, and the journal goes on in a new one at once.
For any other way to lose an append, `StallWatch` gives a writer up once each of its nodes has ended 100 probes while none of its appends did. That takes 10 s or more, and needs nothing from the client.

**Weighed and left.** The client's own time-out for a quorum runs from the request, so it would fail every large entry on a slow line. Probes share the entry's connection and disk, so counting them scales with both.

**Test.** `ForgottenAppendTest` has one case for each half.

**Cost.** A queue entry for each append.
