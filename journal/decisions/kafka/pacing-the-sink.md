# Pacing the sink

## Problem

The sink handed a whole window to its producer at once. `delivery.timeout.ms`, two minutes by default, also counts a record's wait in the producer's buffer of 32 MB. Under a quota of 50 kB/s, a
window of 9 MB needs three minutes. So its last records expired, the transaction was aborted, and the sink began the window again, for ever. A real broker with that quota showed it.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Raise the time-out to the transaction's 15 minutes | With that setting the window took 177 s. But an outage during a write would then go unreported for 15 minutes. Two such attempts count as a window that is too long, which stops the sink, and it must outlast any outage. A full buffer would also still fail after `max.block.ms`. |
| Let a fixed amount wait | 1 MiB is too much below 9 kB/s, and too little for the 70 MB/s that the sink reaches if an acknowledgement takes over 15 ms. |
| **Let as much wait as Kafka has taken in the last 5 s, plus 128 KiB** | Chosen. It doubles with each round trip, as TCP's window does, and the time-out again means that Kafka has stopped taking records. |

The sink also flushes its progress record before the commit. A commit waits only 15 s, and a quota can hold a record up for longer.

## Cost without a quota

One window of 4 million changes went to eight partitions of a local broker, with both releases in turn, on a machine at a load of about 30. Release 0.6.0 took 5.7, 4.7 and 3.6 s, and the paced sink 4.4, 5.3 and 4.5 s.
Both used about 20 s of processor time. The noise is larger than the difference. Only the number of records was checked.

## Tests

`KafkaSinkTest.aWindowIsHandedToTheProducerOnlyAsFastAsKafkaTakesIt` saw 20,002 records wait before Kafka had taken any. `SendPaceTest` runs the rule on simulated time, from 2 kB/s to 5 MB/s.
