# Lost packets at HTTP ports hold windows until the bound

**Open.** It is a cost of treating [a closed port as an absence](late-at-a-cut-client-port.md#a-closed-port-is-an-absence), which is new in 0.6.0.

**Found by** the tester of the closing fixes (a model), on real nodes.

**How it showed.** Packets to the HTTP ports of four nodes of five were dropped at random. All nodes were up, and nobody sent. At a loss of 30%, the latest result was up to 44.8 s old, and at 50% up to 87.1 s. Before that change it was 9.4 s at 50%, in a shorter run.

**Cause.** Two lost tries in a row make an absence of about 11 s: 3 s before its report, and 6.25 s to settle. Those of different ports overlap, and a client may meet each in turn, so they add up for as long as new ones come.

| Weighed, and not tried | Against it |
|---|---|
| Ended absences of ports count as one. | A client that meets two short cuts is late again. |
| A try waits for TCP to send again. | A real cut is found later, so more links are late at its start. |
| Undo the change. | Late links and lapsed writers are worse than a wait that has a bound. |

At such a loss a client really can time out at one node after another, so [the link wins](../../decisions/closing/the-link-wins.md). A lower `--max-retry-wait` limits the wait.

**Test.** `ChainedWaitsTest.portsThatAreCutBrieflyAgainAndAgain…` is expected to fail.
