# A node that was put back with its memory cut a ledger short

**Found by** the reader of the documents (a model), who saw that they admitted it.

**How it showed.** On real bookies, with the state that such a restore leaves: one copy lacked the last entry and took itself for a witness, and the catalog had the generations that it had raised since. With the other two
copies down, the ledger was closed with 10 of 11 entries. Two such nodes did the same with one down. No virtual machine was restored.

**Cause.** The [proof](../../decisions/storage/sealing-on-one-witness.md) assumed that memory does not go back. The catalog showed that it had, but a store compared the two only at its start. `StoreGeneration.raise` even
adopted a number that was ahead, since that may be its own write whose answer was lost.

**Fix.** A store notes the highest number that it may have written, just before the write. A higher one in the catalog proves that it has gone back. It then denies nothing, and is opened again as an old store.
Its next raise may come too late for a seal. So a seal that goes on without some copy reads a witness's generation, and has it deny once more against that. The number travels as the id of an entry that cannot exist, which a bookie of 0.5.0 simply denies.

**Weighed and left.** Having the bookie ask the catalog before each denial would block its threads on the voters. Taking a jump of the clock or a broken session as the sign would disarm the witnesses in just the failures that they are for.

**What is left.** A snapshot from within 2 s of the node's end, and a fence that was set after it with no raise since. [No fix keeps the other promises](../../decisions/storage/the-last-two-seconds.md).

**Test.** `RestoredMemoryTest`.

**Cost.** One read from the voters and one from a bookie, for each ledger that is sealed while a copy is away.
