# The sink took Kafka's errors for an answer to "have I a successor?"

**How it showed.** `aSecondSinkShutsOutTheFirst` failed once in CI. The first sink died of "Unhandled error in EndTxnResponse: The server experienced an unexpected error".

**Cause,** from reading the source of Kafka 4.4.0, since that run kept no broker's log. `handleInitProducerId` marks an open transaction as about to be fenced, lets go of its lock, and only then aborts it.
A commit that arrives in between passes the check of its epoch, and `prepareTransitionTo` throws because a transition is pending. The broker answers `UNKNOWN_SERVER_ERROR`.

**The kind.** The sink had a list of errors that pass, took `ProducerFenced` for a successor, and died of the rest. No such list can be right:

- A broker's bad moment gives the same unknown error, and a transaction that has timed out gives `ProducerFenced`.
- With an epoch for each transaction, the abort of a fenced producer can pass for a retry, and succeed.
- After an outage of the *cluster* the sink opened a new producer without hearing from Kafka at all, and so shut out its successor.

| Option | Outcome |
|---|---|
| Add the error to those that pass | The old sink fences the new one, which then stops. |
| Compare epochs through `describeTransactions` | A producer does not tell its own epoch, and a time-out raises it too. |
| **Each sink writes a claim once, and the last claim wins** | Errors need no meaning any more. |

**Fix.** The claim is a plain record in the progress topic. A sink reads the latest before and after each `initTransactions`. If the old one slips in between, the new one fails once, finds its claim standing,
and comes back. The list is turned round: only refused rights, settings and records stop a sink.

**Tests.** `anUnknownErrorOfABroker…` throws inside a real broker, through its authorizer. `aSinkThatRecoversFromAFailure…` has the outage. Both failed before the fix.
