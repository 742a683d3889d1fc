# A source that started during an outage of Kafka let its group's writer lapse

**Found by** the tester of the fixes for Kafka, which was a model.

**How it showed.** The only source was restarted 3 s into an outage that outlasted `--max-hold`. All 20 links that a producer had buffered were late.

**Cause.** [The earlier fix](outage-lapses-the-group.md) repeats the process's last mark, and a new process has none. The writer's name has the topic's id, which only Kafka tells.

**Fix.** A source stores the name in the cluster, under each address of `--brokers` with the topic and the group (`LeftWriter`). The thread that renews the writer now runs from the start of the process (`WriterKeeper`), so also while no broker's name resolves.
Until the source has sent a mark of its own, it repeats the one that the cluster lists for that name.

Renewing every writer whose name begins with the group's was rejected. It would also renew those of other topics and other Kafka clusters, and a source with a mistyped broker would hold all windows for ever.

**Test.** `BrokerOutagesTest.soIsItByASourceThatStartsMeanwhile`.

**Cost.** One lasting key for each address. A source that starts while it is cut off from all brokers now holds the windows, as a running one does. One whose addresses have all changed finds no writer, and nor does the first one after an upgrade from 0.7.0.
