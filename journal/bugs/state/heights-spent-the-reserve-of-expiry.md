# Heights spent the memory that was reserved for expiry

**Found by** the testers of caps and of limits (models).

**How it showed.** A node of 384m took one large ring until it refused more. No link ever expired: the first expiry stayed pending with "lacks the memory to relabel". It showed in most runs, but not in all.

**Cause.** The engine handed the job its reserve as ordinary headroom. The expiry's searches spent it on heights, which take up to 20 bytes for each account where 8 had been reserved. Then neither the move nor a rebuild fitted, and no table shrinks.

**Fix.** Only a rebuild's memory is reserved, only a rebuild may spend it, and it is granted however full the cluster is. See [the design](../../decisions/state/room-that-comes-back.md).

**Test.** `ReserveTest.heightsTakeNothingOfTheReserveForARebuild`.

**Cost.** In a cluster that is over 95% full, large expiries are applied by rebuilds. `Headroom` has a further component.
