# Many `seen` with long reasons stopped publishing

**Found by** the tester of stress (a model).

**How it showed.** 12,000 retractions by `seen`, each with a reason of 2,000 bytes, made the next window fail for heap on a node of 450m.

**Cause.** Every partition stored each rule with its reason, and read all 24 MB in every superstep.

**Fix.** Rules are sent without their reasons. They are read 256 at a time, so those that 0.5.0 has stored fit too.

**What failed.** My first version peeked at the archive's next row, which keeps eight blocks open in each partition. That was 64 MB of old rules, and a cluster that 0.5.0 had left stuck stayed so. I began to limit the rules of one scan. All partitions must end a scan at the same fence, and those of 0.5.0 would not, so I took that back. A scan still holds about 100 bytes for each of its rules.

**Test.** `BoundedWorkTest.theReasonsOfSeen…`.
