# A token could push its own reads out of the audit log

**Found by** the tester of limits and guards (a model), from a limit that the manual admitted.

**How it showed.** A token read an account, and then flooded the node with lookups. At `--audit-size` the oldest file went, with the line of that read.

**Cause.** The log of reads always made room.

**Fix.** It deletes no line of the last day to make room. While it is full of such lines, a token that has had its part of the day gets a 503, as it does from a full log of changes. Other
tokens and administrators go on.

A disk of bounded size must either lose lines or refuse reads. I looked for a third way. Keeping each token's first lines of a day fails if the flood comes first. Keeping all lines for
`--audit-keep` would stop a service of 2 lookups a second for good. A day is time enough to ship the files, and to hear of the loss.

**Test.** `AuditTest.aTokenCannotPushItsEarlierReadOutOfTheLogWithinADay`, which was an expected failure before. `noFloodPushesOutAChange…` now floods with input, since a flood of reads is refused.

**Cost.** A node that answers over 750 lookups a second for a whole day needs a larger `--audit-size`, or its files shipped.
