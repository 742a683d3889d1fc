# After the clocks had stepped forward, tags were dated back

**Found by** a tester of 0.6.0 (a model).

**How it showed.** A clock that was 40 s slow was set right. A payer who was tagged 3 s after a payment had the tag in a read from before that payment.

**Cause.** The cluster doubts a jump for as long as its size, up to five minutes. Meanwhile a change of tags got the old time, [so that](tags-dated-back.md) a false jump would not hold back all later ones.

**Fix.** Neither time is safe, so the change is refused until the doubt is over. The news of a jump takes a moment to come round, so it also waits 3 s when the node first finds its own clock far ahead.

**Cost.** Changes of tags get a 503 for up to five minutes after most voters' clocks jump ahead by over 10 s.

**Tests.** `ClockJumpTest.anOrderedChangeAfterAJump…` and `aJumpThatIsTakenBack…`.
