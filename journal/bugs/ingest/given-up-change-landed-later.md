# A change without a key landed after its client's later change

**Found by** the author of the fixes to retractions (a model), by reading.

**How it showed.** A client added a tag, gave up during a failover, and removed it. The addition was logged last, so the tag stayed. A retraction could likewise get a window that opened after its client had left.

**Cause.** The node checked that the client still waited, and then forwarded the change for up to 6 s. Nothing tied the write to that check.

**Fix.** The change first takes a place at the owner of the ordered partition. Then comes the check, and then the write. Whatever arrives behind a place waits for it for up to 1 s, and then takes it away.
A change that has lost its place, also to a new owner, starts again with a new check. So does a retraction whose window has closed meanwhile.

**Not chosen.** With a version of all ordered input, busy senders would keep failing each other. A number that the sender picks would let a delayed copy of the first message bring a lost place back.

**A wrong guess** was that judging in order is enough. A large change is encoded beside the fibers, and a small one may wait for the next shared record, so either can be overtaken on its way to the journal.

**Cost.** One more round trip for a change without a key. One that is given up holds all changes of tags and retractions for up to 1 s. An owner of 0.5.0 keeps no places, so the old gap stays until it is upgraded.
On five nodes, 1,500 changes from 24 threads, a quarter with keys, took 4.2 s and none was refused.

**Tests.** `GivenUpChangesTest`.
