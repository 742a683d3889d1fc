# Two Kafka topics in one group released each other's windows

**Found by** the tester of clients and Kafka (a model).

**How it showed.** With two topics under one `--group`, a stop of one source for 25 s made most of its links late. The second topic also ignored `--from`.

**Cause.** The hold was named after the group alone, and never moves back. And Kafka's refusal to set the offsets of a group with members was taken to mean that they were set.

**Fix.** The hold is `kafka-GROUP.TOPIC_ID`, which also tells topics of one name in two Kafka clusters apart. Releasing `NAME` releases every `NAME.PART`, so the documented command still works. No earlier name
could have a point. A starting source lets a hold of the old name run out in 5 s. Offsets that cannot be set from outside are committed by the source when it gets the partitions.

**Tests.** `KafkaSourceTest.aSecondTopicOfAGroupHasItsOwnHoldAndItsOwnStart` and `HoldTest.thePartsOfAHoldMoveSeparatelyAndAreReleasedTogether`.

**Cost.** A source's start can delay one window by 5 s.
