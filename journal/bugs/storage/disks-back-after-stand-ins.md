# Disks that came back cut short a ledger that their stand-ins had taken

**Found by** the fixer of storage (a model), while following a tester's lead.

**The lead** was that empty disks which finish their refill make the true disks old, so that putting those back strands a ledger. It does, but nothing is lost.
The true disks know that they are old, deny nothing, and cannot finish their own refill, so the stand-ins stay current. The seal names the disks, and one
stand-in put back ends the wait. `ForgetfulDisksTest.aLedgerOnStandInsThatWereRefilled…` shows that, and passed before any change.

**How the bug showed.** It is in the other case. A stand-in that has *not* finished leaves the generation alone, so the true disk passes for current, and denies
what the stand-in has taken. If a writer had moved its ledger to two stand-ins, both true disks came back, and the third holder was away for 20 s, the ledger was
sealed at the move.

**Cause.** A ledger of which no copy had anything was never sealed, but only if it had not moved. After a move, the catalog's word that earlier entries exist was enough.

**Fix.** Copies that have started since, and have nothing at all of a ledger, wait for the last copy however long it is silent. A stand-in also takes no further
entry of a ledger that the true disk may have begun, so "nothing at all" is the only way in which that disk can be behind. The writer then begins a new ledger.

**Dropped.** Having the true disk see in the catalog that a stand-in has run, and deny nothing that it has no file of. After a start without any volume, all three
would then be unable to deny a ledger whose creation had failed, and would never count as checked.

**Test.** `ForgetfulDisksTest.disksThatComeBackDoNotCutShort…`.

**Cost.** A writer that moves to two nodes and dies before either has an entry, while both restart, must return or be retired before its ledger is sealed.
