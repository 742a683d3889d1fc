# A test of failovers had been made less strict

**Found by** the reviewer of the design (a model), from the history of `WriterTest.aFailureCostsOnlyItsFailover`.

**How it showed.** The test had come to hide the dead node from its client, and to excuse an election. In its first form, the case of a power cut failed with a lag of 605 ms where it allows 100.

**Cause.** The simulated client took a machine without power for a closed port. So it never avoided that node, met it in one call of seven, and then slept for up to 400 ms before it sent its mark. No cluster can close a window before the mark is sent.

**Fix.** The first form is back, unchanged. A client that avoids silent nodes now finds such a machine silent, as a real one does, and pays its whole time-out there once. The later forms stay as further tests.
