# After the clocks had stepped forward, tags were dated back

**Found by** a tester of 0.6.0 (a model).

**How it showed.** A clock that was 40 s slow was set right. A payer who was tagged 3 s after a payment had the tag in a read from before that payment.

**Cause.** The cluster doubts a jump for as long as its size, up to five minutes. Meanwhile a change of tags got the old time, [so that](tags-dated-back.md) a false jump would not hold back all later ones.

**Fix.** The change gets the later time if that is at most five minutes ahead. Beyond that neither is safe, and it is refused until the doubt is over. The news of a jump takes a moment to come round, so it also waits 3 s when the node first finds its own clock far ahead.

**What failed.** The first fix refused from 10 s on. Its tester showed that one voter down and one clock 30 s slow then stopped all changes of tags, and a step back of 40 s did so for 78 s.

**Cost.** During a doubt, changes of tags may show up to five minutes late. A larger one refuses them while it lasts.

**Tests.** `ClockJumpTest.anOrderedChangeAfterAJump…`, `aDoubtOfSomeSeconds…` and `aJumpThatIsTakenBack…`.
