# A source that starts during an outage of Kafka lets its group's writer lapse (open)

**Found by** the tester of the fixes for Kafka, which was a model.

**How it showed.** The only source was restarted 3 s into an outage that outlasted `--max-hold`. All 20 links that a producer had buffered were late.

**Cause.** [The earlier fix](outage-lapses-the-group.md) repeats the process's last mark, and a new process has none. The writer's name has the topic's id, which only Kafka tells.

**Why it is open.** No fix was built. Renewing every writer whose name begins with the group's would also renew those of other topics and other Kafka clusters, and replace their time-outs. A source with a mistyped broker would then hold all windows for ever.
A fix probably needs the name stored in the cluster under a key that a source can work out without Kafka.

**Test.** `BrokerOutagesTest.soIsItByASourceThatStartsMeanwhile`, marked as a known bug.
