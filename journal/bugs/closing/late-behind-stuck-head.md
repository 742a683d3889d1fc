# A queue became wholly late once the bound had closed its head's window

**Found by** the tester of recorded runs under faults (a model).

**How it showed.** A batch was stuck for 100 s in a node that kept reporting. The bound of 85 s explains 15 late records behind it, but 92 were late.

**Cause.** Once the batch's own window had closed, its retry named no open window and held none. So all later windows closed at once.

**Fix.** A batch whose windows have all closed counts for the first open one, while it waits in a node and after a slow answer. A prompt refusal of it still holds nothing, or a
sender that is hours behind would hold every window for as long as one node refused.

**Test.** `ClientsPartTest.aQueueWhoseHeadIsStuckPastTheBoundKeepsItsLaterWindows`.

**Cost.** While calls take over a second, a sender that is late by its own fault holds windows as a queue would.
