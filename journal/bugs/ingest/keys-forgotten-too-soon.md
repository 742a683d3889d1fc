# A later `ingest` counted links twice, or called counted ones late

**Found by.** The model that fixed the reading of files, and the one that listed the known bugs.

**How it showed.** An hour after a file had gone in, a rerun called its links `late`. If a batch had been refused whole and its links sent again under a second key, a third run counted them twice in `links`. A job's records were never judged again, since that would have changed the job's result in the same way.

**Cause.** `ingest` has no memory but the cluster's keys, and those expired. It could not tell "never sent" from "sent and forgotten".

**Fix.** A batch may bring a turn and a memo. Its verdict then stays until a higher turn takes the key, and `GET /v1/keys/KEY` tells the turn and the memo. The stored verdict names the largest window as its last, so the rule for expiry is unchanged. `ingest` names its run in the memo. If refusals are from another run, a verdict that added nothing is replaced in the next turn, and the refused rows of any other go under a key of their own. So reruns add no keys unless they add rows. Links and records share that code, which no longer reads the deny-list.

The next turn is one past that of the verdict which the run itself heard. With one past the stored turn, two runs at once could replace a verdict that had added links.

**What was rejected.** Keeping each key until the windows of its refused links are published: one producer with a wrong clock would pin all its keys, and a rerun would still say `late`. Lasting keys in the same runs as the others: a run is deleted whole, so each would have kept thousands of expired ones.

**Tests.** `LastingKeysTest` and `IngestAgainIT`. No test waits a real hour: the simulation shortens the time for which keys are kept.

**Cost.** About 150 bytes on three disks for each batch of `ingest`, for good. A job's file that starts like an earlier one now needs `--as-new` at any later time. Verdicts of 0.3.0 are repeated as they are until they expire. While nodes of 0.3.0 remain, a batch with denied or future links waits if such a node owns its key.

**Still open.** A backup holds no keys, so on a restored cluster a rerun calls the backup's links `late`.
