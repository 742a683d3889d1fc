# Lookups failed where only some UDP passed

**Found by.** The review of the design (a model).

**How it showed.** With UDP limited to 20 datagrams a second, up to 39% of lookups got a 503. With none passing, all were answered.

**Cause.** One datagram in 2 s kept a line in use, and repeats took the same way as the message that had been lost.

**Fix.** A repeated question or walk goes by TCP, and says so, so that its answer does too. It stays a light frame, which a flooded node may drop: repeats are most of a flood.

**Weighed and left.** Closing a line that loses datagrams. Its probes would pass such a limit and open it again, and a full buffer is how an overloaded node sheds lookups.

**Test.** `LookupsThroughPlansTest.whenNearlyAllDatagramsAreLost`.

**Cost.** A lookup whose datagram is lost still waits for its repeat, some tens of milliseconds. `DatagramsTest.aLineThatLoses…` shows that as a known bug.
