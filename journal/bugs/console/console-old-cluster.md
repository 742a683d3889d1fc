# console-old-cluster

**Found by** the tester of the console (a model), at `03dcd21`, in Chromium.

**How it showed.** After another cluster took the port, Overview kept the old data under "Live" and "Healthy".

**Cause.** The page assumed in three places that window numbers never fall.

**Fix.** The page notes the `cluster_id` of the status, and loads afresh when it changes. Resetting the three numbers would have missed the settings, the user
and the open views. The stream of windows reads the status whenever it reconnects, so no news of a new cluster is taken for the old one.

**Test.** `ChangingConsoleIT.aDeadNodeIsNeverLiveAndItsSuccessorIsReadAfresh`.

**Cost.** What was being typed is lost at that moment.
