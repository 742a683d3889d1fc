# A node's restart made a Kafka backfill's links `future`

**Found by** the tester of clients and connectors in a run with random faults, and separately by the tester of the latest fixes (both models). It came with this release, whose unsure nodes no longer guess the clock.

**How it showed.** On the manual clock, one node of four was killed and started again. 400 of 60,000 links from 2023 got dead letters as `future`, and their windows were published without them.

**Cause.** A starting node answers the status with no clock. The source kept that answer, took it for the wall clock, and sent the next batches without the `until` that lets a backfill run ahead of the watermark. For the same moment it also judged idleness as on a live topic, and its scouts took window 0 for the first open one.

**Fix.** The source keeps only a status that has the first open window and the cluster's time, and starts with no other. The status has since gone back to always naming a clock, because sources of 0.3.0 broke in the same way. An unsure node's may still be out of date, so the test's names the wrong one.

**Test.** `KafkaSourceTest.theStatusOfAStartingNode…`. The tests' model of the cluster had accepted any time without `until`, and now refuses as a real one does.

**Cost.** None.
