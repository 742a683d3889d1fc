# A simulated append waited for a node that had been given up

**How it showed.** `ShortWindowsTest.aPausedWorkerIsLeftInUnderASecond` failed with 1,222 ms after a change that had nothing to do with it. It also failed in 2 of 24 rounds on other seeds, so its own seed had passed by luck.

**Cause.** The coordinator gave the paused node up after 0.52 s, as it should. But one batch had come in the window's last 10 ms, and its journal had a copy on that node. The simulated store then waits for a random time of up to 1.5 s, and did not look up meanwhile.
The real one does: `StallWatch` drops such a node at its next tick of 100 ms. So the model was slower than the product, and the test judged the model.

**Fix.** The simulated writer looks every 100 ms too. The test is unchanged, and passes in all 25 rounds. A node that the coordinator has not given up still costs up to 1.5 s.

**A wrong guess.** We first blamed the simulated client, which pauses for up to 400 ms between tries where the Java client begins with 10. Giving it the shorter pause changed nothing, and was taken back. A trace of its calls then showed a single call of 1.1 s.
