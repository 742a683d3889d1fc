# A node that fell silent as an outage ended was not waited for

**Found by** the tester of recorded runs under faults (a model). It is also the cause of the failure of `StarvationTest` in round 1061.

**How it showed.** Three of five nodes were paused for 12 s, and a fourth just before they went on. All 14 links that met the fourth were `late`.

**Cause.** A node's last sign of life is its last report, and nobody asks for reports in an outage. So its 10 s ran out while it was still taking requests.

**Fix.** The wait for a silent node [no longer ends](late-at-long-silent-node.md). Where several are silent and their age matters, one that went missing in an outage counts from the outage's end.

**Test.** `ClientsPartTest.aNodeThatFallsSilentAsAnOutageEndsIsWaitedFor`. **Cost.** That of the rule.
