# The wait for producers after a change of leader made readable links late

**Found by** the tester of the fixes to Kafka. It came with that wait.

**How it showed.** With windows of 1 s and `--max-hold 25s`, one broker was stopped cleanly. No write took over 0.5 s, and 141,000 of 389,000 links got `late` letters.

**Cause.** For 30 s after a failure, a partition's time stays at the moment before it. Eight windows later the partition counted as far ahead of itself, and was no longer sent.
When `--max-hold` ran out, it was given up as a laggard, and the windows closed over the records that the source had chosen not to send. It takes a `--max-hold` that is longer than eight windows
and shorter than the trouble in Kafka.

**Fix.** At `--max-hold` the source first gives up only on the producers. The partition is left behind only if its own links have not passed the window either.

**Test.** `WatermarkTest.whenTheWaitForProducersRunsOutUnreadRecordsStillHoldTheirWindows`.

**Cost.** None known.
