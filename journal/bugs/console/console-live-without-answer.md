# console-live-without-answer

**Found by** the tester of the console (a model), at `03dcd21`, in Chromium.

**How it showed.** After the serving node was killed, "Live" stood beside "No answer" for 5 s. A selected "Healthy" stayed for 20 s.

**Cause.** "Live" went only by a timer of 10 s. The badges were never replaced while selected.

**Fix.** A broken stream or a failed status ends "Live" at once, and a broken stream has the status read again. A selection now stops only the counting of
seconds.

**Test.** `ChangingConsoleIT.aDeadNodeIsNeverLiveAndItsSuccessorIsReadAfresh`.

**Cost.** A tab that comes back from hiding says "Not live" until its stream has reconnected.
