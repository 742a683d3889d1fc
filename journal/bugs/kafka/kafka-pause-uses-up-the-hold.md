# A pause of a Kafka source used up `--max-hold`

**Found by** the tester of clients and connectors (a model), from the code. A test then showed it, and nobody has run it with real processes.

**How it showed.** A source that woke from a pause longer than `--max-hold` gave up its lagging partitions at the first look, and closed their windows on the manual clock.

**Cause.** All the time between two looks counted as time that a partition had been waited for, although the source had read nothing in it.

**Fix.** At most 2 s count between two looks.

**Test.** `KafkaSourceTest.aPauseOfTheSource…`.

**Cost.** A starved source waits longer for a lagging partition. On the wall clock its hold still expires in a long pause, as it does when every source has stopped.
