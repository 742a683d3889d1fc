# A retraction took effect later in a replay, and an id became full

**Found by** the tester of Kafka and the replay in 0.7.0, which was a model.

**How it showed.** A pending retraction of 250,000 links took effect in window 2 in the first cluster, and in window 4 in the replay. A device passed its cap in between, and two accounts stayed apart for good.

**Cause.** A retraction works in the time that windows leave. A replay closes all its windows at once, so they left none.

**Fix.** A window of the replay gets further passes for as long as the job asks for one (`ReplayPace`), and runs alone if the job has work in it. [The decision](../../decisions/restores/the-pace-of-a-replay.md) has the options.

**Test.** `ReplayedRemovalsTest`, with the retraction in the backup or made again, and with or without going live at once.

**Cost.** A replay takes as long as its retractions do. After `go-live`, the windows of the present wait behind it.
