# A writer lapsed while it was sending

**Found by** the tester of the clients (a model), with `writer-lapses-while-sending.py`.

**How it showed.** A writer sent mark, batch and mark from one thread. Its batch got 429s for 16 s, or took 16 s to upload. The writer lapsed, and all the batch's links were `late`.

**Cause.** A batch gave one sign of life, when its endpoint began. A lane, the limit on connections and the wait for memory all come earlier, and passed on only the key.

**Fix.** A node counts each writer's calls that are under way, and repeats the sign of life until they end. The key and the writer are read together, as a `Sender`, before anything can refuse the request.
A refused mark had the same fault, and counts too. A mark that gets through gives no extra sign: that would come up to half a second later, and hide another sender's batch from a sole writer.

**Tests.** `WriterTest.aWriterLivesWhileItsBatchArrives…` and `LimitsTest.aRefusedCallIsASignOfItsWritersLife`.

**Cost.** A dead writer's time-out runs from the end of its last batch, and up to half a second later.
