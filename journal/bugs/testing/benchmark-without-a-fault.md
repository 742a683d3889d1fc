# A benchmark of faults injected none

**Found by** CI, in which bench's `FaultsIT` failed now and then.

**How it showed.** "kill-worker: never injected", in the first run on two busy cores.

**Cause.** A fault was left out if the window before it was not yet published, 1.25 s after it fell due. Cold nodes took 2.3 and 2.6 s, and the run has only those two chances. The earlier guess, that the status
came too late, had led to a longer aim, which only made that span shorter.

**Fix.** A run that has had no fault strikes at its last chance, since there is then no earlier fault to recover from. The test is unchanged.
