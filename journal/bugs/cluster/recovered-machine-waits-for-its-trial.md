# A machine that was fast again waited for its trial

**Found by** the review of the design (a model). It saw that `SharedMachinesTest` had been given 320 s in place of 180, and passed even if the machine never recovered.

**How it showed.** The manual gives a somewhat slow machine its share back after two good minutes. It took 280 s, which is the trial that every such machine gets.

**Cause.** A good period was one with under 1.2 times the typical time for a row. With two partitions in place of three, a superstep's fixed costs fall on fewer rows. In the test the recovered machine showed 1.37 to 1.59.

**Fix.** A period is also good if the machine is 1.5 times as fast as it first was with the same share. If it is still slow, it loses partitions again after a minute.

I first divided each ratio by the rise that the smaller share had brought. That rise was 1.18 in one run and 1.31 in another, where the true one is 1.5, and the machine did not recover.

**Test.** `SharedMachinesTest` has its 180 s and its exact share back. A second case shows that a machine which stays slow does not have its share by then.
