# Two voters that were cut off took turns as coordinator

**Found by.** The tester of the core (a model).

**How it showed.** Nodes 0 and 1 were cut off on the engine's port, and held office in turn, for about 8 s each. The next window took from 10 to over 100 s.

**Cause.** A claim needed only the metadata store, and low numbers go first. A voter learned that it heard nobody only in office.

**Fix.** A voter that finds the office vacant pings the other voters, and claims it only once a majority has answered, itself included. A longer rest after resigning would still have cost one useless term for each voter that is cut off.

**Test.** `CutPortsTest`, with the engine's port.

**Cost.** One round trip before each claim.
