# `ingest` asks what the retractions match

**Problem.** A row that `ingest` calls accepted must count. A verdict cannot say so, since it is final and a retraction may come before or after it.

| Option | Against it |
|---|---|
| Refuse, or hold back, every row before a pending `until` | The list of retractions has no ids, so one retracted hub would cost a whole window's rows their place. |
| Ask the link store about each row | It knows nothing of a pending retraction, and takes a request for each row. |
| Have the cluster reject such links | "Only timestamps decide" promises that they are accepted, and old verdicts would still be repeated. |
| List what each retraction matches, once for a file | Chosen. It is one more call, for the role `ingest`, with digests in place of ids. |

The link store is asked only where the list cannot decide: for a row in a range of time, and for a row before a retraction whose ids have expired with the raw links.

**What comes back.** A range takes right and wrong links alike, so `--late restamp` sends its rows again. An account or a pair was named on purpose. If those came back too, a nightly load of a growing file would undo each repair.

**Left out.** A retraction that is made while the command runs [came later](../../bugs/client/retraction-during-ingest.md). An expiry is ignored, or a repeated backfill would refuse most of its rows, or bring them back.
