# A late confirmation ended a node that had lost its partition

**Found by** the simulation, on seed 20801 of the random run at `d23bc3d9`.

**How it showed.** A node with a stuttering process lost its partition behind a firewall, and then ended with a `NoSuchElementException` in `Appender`. Nothing was wrong or lost, but a real node would have exited.

**Cause.** The appender's fiber waited for its oldest record, which had been synced before the takeover. Meanwhile housekeeping found the manifest taken over, and the next append
failed all records and emptied the queue. When the confirmation came, the fiber removed its record from that empty queue.

**Fix.** The fiber ends its segment if the queue has been emptied, and then finds the takeover itself. The queue cannot hold another record by then, since a manifest stays lost and every later append fails at once.

**Test.** `StrayLedgersTest.whenAConfirmationReachesAWriterThatKnowsItIsReplaced` fails with the same exception without the fix.

**Cost.** None.
