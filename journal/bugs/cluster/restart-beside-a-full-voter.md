# A restart beside a voter with a completely full disk stopped the metadata

**Found by** the tester of the fixes to storage (a model), from the code. Shown by the fixer of storage (a model).

**How it showed.** Of four nodes, one had a disk without a free byte. `nodes restart` ended a second, and the metadata did not answer for 4.2 s, until that one was back.

**Cause.** A full disk holds up no restart, since a restart may be its remedy. But a voter whose disk takes no writes at all does not vote either, and the status does not tell the two apart.

**Fix.** The call asks each voter with a full disk whether it is out of the vote. It is refused if the others would then have no majority, and names the disks to free.

**Tests.** `StepsTest.aRestartMustLeave…` and `RestartOrderTest`.

**Cost.** On three or four nodes, that disk must get some room before any voter is restarted by the command. It needed that for its own restart anyway. A voter of 0.3.0 does not say, and counts as voting.
