# A job without passes accepted more for a later window than it could run

**Found by** the tester of the later mends (a model), on a real node.

**How it showed.** A sender held window 0 of `kmeans`, and sent millions of records for window 1. All were acknowledged. Window 1 then failed for lack of heap until the node got more `--memory`.

**Cause.** Such a job runs a window whole, so the open window takes only a fifth of the heap. Input that ranks with the open window goes to scratch files, and nothing bounded it by its own window.

**Fix.** Each later window has the same limit as the open one, and the 429 names the window and the remedy. No window waits for such a batch, since it will never fit.

**Test.** `WaitingInputTest.aJobWithoutPassesTakesNoMore…`. The test of the open window's room had sent a whole heap to one later window, and now spreads the same input over eight.

**Cost.** A sender that holds a window and has too much for a later one is now stuck with its 429, where the cluster was stuck with its input. A job whose loop needs over three times its input can still fail a window that is within the limit.
