# An owner's spilled pages filled a small disk, and its node left and returned again and again

**Found by** the simulation on fresh seeds. `NearlyFullDisksTest` failed in 10 of 101 rounds.

**How it showed.** A node with a small disk had no room left, though it had long been given no new ledgers. It was excluded, deleted its copies, returned, got its partition back and filled the disk again, every few seconds.

**Cause.** Images and standbys give way to the ledgers, but an owner spilled pages until the disk refused them. The budget counts all disks together, so it refused nothing while three large ones had room.

**Fix.** Spilling stops where a standby would be deleted, with 7% of the ledgers' room free. The pages stay in memory, as they did on a full disk, and the budget of memory counts them.

**Test.** `NearlyFullDisksTest.anOwnersSpilledPages…`. The older test then passed 25 rounds, four of which had failed. It was not run on real processes.

**Cost.** On such a disk, pages begin to stay in memory a little sooner. The free space is read once more for each spilled page.
