# A queue behind a node that was cut off became late

**Found by** the tester of recorded runs under faults (a model).

**How it showed.** With one node cut off for 70 s, the documented Python loop fell 26 s behind, and 88 of 140 links were `late`.

**Causes.** Each batch on that node waited 2 s for the deny-list before anything noticed the missing coordinator. And a node that kept refusing could set clients back by only 6.25 s in the
closer's books, while a client that takes the nodes in turn loses time at every turn.

**Fix.** A node that has no contact refuses before it waits for the voters. The setback grows for as long as a node is absent or refuses, up to the bound. It does so past 6.25 s only while overdue batches
show that somebody is behind. Without that condition, fresh batches with one old link each would hold every window to the bound for as long as a node was slow. An old batch that a node turns away now counts as
such evidence, for the client that stays with a slow node. The examples in the docs pass over a node after its 503, as the Java client already did.

Our first version let unread refusals raise the setback too. An existing test showed a lag of 22 s on the word of senders whom nobody had checked, so those keep the old limit.

**Tests.** `ClientsPartTest.aQueueThatKeepsMeetingARefusingNodeIsWaitedFor`, and `UploadsTest.aNodeWithoutContactDoesNotWaitForTheVoters`.

**Cost.** While a node is away, a sender that is behind by its own fault is waited for like a queue, up to the bound.
