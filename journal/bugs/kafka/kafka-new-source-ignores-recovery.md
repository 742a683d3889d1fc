# A source that started after a change of leader did not wait for producers

**Found by** the tester of the fixes to Kafka (a model), from the code.

**How it showed.** Only in a test of the watermark: a source that had seen no failure moved the group's hold on, while another was waiting 30 s for producers to find the new leader.

**Cause.** Each source kept that wait in its heap.

**Fix.** A partition's reader commits until when it waits, and a source takes that over at its first look. If the commit is still that of an earlier leader, the wait starts then.

**Tests.** `WatermarkTest.aSourceThatStarts…`.

**Cost.** A source that was stopped during a change of leader holds its first window for 30 s, however long ago the change was.
