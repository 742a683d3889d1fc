# watch-skips-backfill-at-go-live

**Found by** the tester of recorded runs under faults (a model), at `03dcd21`. The tester of the engine's answers had it as a lead.

**How it showed.** A cluster took a backfill with its job cancelled, and went live. An account was added to a watchlist, and the job was resumed. The backfill's windows were
published after the call had returned, and the stream had neither an event nor a `gap` for them.

**Cause.** With nothing published and the wall clock running, the first *open* window was taken for the first unpublished one. That is true only of a cluster that starts on the wall
clock, and only until its first window closes.

**Fix.** With nothing published, a cluster that started on the manual clock begins at window 0, whatever its clock is now. One that started on the wall clock waits up to 3 s for the
empty windows before its start to be published, and answers 503 otherwise. Beginning at 0 there too would open every early stream with a `gap` of 55 years.

**Test.** `ListsIT.aListThatIsMadeAfterGoingLiveSeesTheBackfillThatIsNotPublishedYet`.
