# A cut left out the cache, the job's build and the shape of the input

Found by the tester of the engine's answers (a model).

**How it showed.** A job counted distinct keys in `LoopPhase.cache`. One kill during its first pass gave a published count of
2,000 for 1,000 keys.

**Cause.** Only a finished pass told the coordinator that it had used the cache. A cut did not, so the next plan resumed it, with
every cache empty.

**Fix.** The flag rides on each barrier, and is recorded with the cut. The rule that drops finished passes now drops such a cut too.
I first meant to make no cut once the cache is used. That needs all nodes to agree, and a node of 0.3.0 would cut all the same.

**What else a cut left out.** I went through every field of `PartitionLoop`, `StageRun` and `WindowLoop`.

| Left out | Effect | Now |
|---|---|---|
| The job's build, in a window's first pass | `BuildGuard` caught another jar, at the price of a failed attempt. | Recorded with the cut. So a first pass that 0.3.0 has cut, with or without a cache, starts again. |
| Where the input's batches end | A batch that was prepared in two parts came back as one, so state that names a batch and a row pointed elsewhere. | The cut holds the sizes. |
| The results of maps and filters before the first loop | They ran again, though jobs need not be deterministic. | The cut holds the results. |
| The cache, in `LocalRunner` with restores at each superstep | The same loss, in a job's own tests. | It stops restoring at the first use. |
| The count of messages read | Only a figure for tests. | As before. |

The sizes and results are stored as loop state under reserved names, which a node of 0.3.0 carries along unread. As parts of the
kind `Input` it would have added them to the log's records, and counted everything twice.

**Tests.** `PassesTest.aFirstPassStartsAfreshWhenItsCutCannotBeTrusted`, `RestoredInputTest`, and
`DataflowTest.aLoopIsNotRestoredWithoutItsCache`.

**Cost.** A cut of a job with maps or filters before its first loop grows by their output. Nodes of 0.3.0 do not pass the flag on,
so the cache is safe only once all nodes are upgraded.
