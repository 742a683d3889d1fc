# Links were late if a recovery took over twice as long as its outage

**Found by** the review of the known issues (a model), which admitted it.

**How it showed.** Three simulated nodes were down for 1 or 10 s, and then computed slowly for four minutes. A sender of one batch a second got `late` verdicts. So did one whose calls merely took seconds, with no push-back.

**Cause.** Push-back after an outage added at most twice the outage's length to the [arrears](../../decisions/closing/the-link-wins.md), and slow calls added nothing.

**Fix.** A recovery is now a state, and has no allowance. It begins when a node fails or returns, or with a shortage or an outage of 6.25 s. It ends once windows are published as they close, past the last call that was slow or refused.
Until then all push-back counts, and so do the slow calls of a queue that is near the bound and still moves.

| Tried | What went wrong |
|---|---|
| It lasts while there are arrears. | Those of a 1 s outage had run down before the input had filled up. |
| Every outage begins one. | An overload moved a partition, and that handover ended the bound with no fault. |
| It lasts while any node is away. | A tester (a model) found that a flood long after a death then held its window for good (`norDoesOneBesideANode…`). |
| Every slow call counts. | Invalid and late batches are waited for as far as the arrears go. In one outside check each, the lag after a kill was 37 s in place of 28. |

**Tests.** `BeyondTheBoundTest.aRecoveryMayTakeFarLonger…` and `slowCallsAfterAnOutage…` failed before. The first replaces `anOutageGivesAnOverloadAtMostThreeTimesItsLength`, which had the same faults and demanded the late links.
`norDoesOneThatBeginsOnce…` holds a flood after a finished recovery to the plain 85 s.

**Cost.** No node can tell a slow recovery from an overload that begins in one, or that a failure falls into. Windows then lag as far as that sender is behind, as they do beside a writer.
If its clock has stopped too, its window waits until the flood ends or the window is too large.
