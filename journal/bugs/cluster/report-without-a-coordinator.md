# A node that had heard no coordinator failed on a batch

**Found by** `ClientsPartTest.newClientsOutlastAnyFaults`, in rounds 4005 and 4010, minutes after [a fix](../closing/late-behind-next-window.md) had brought it within reach. It was never released in that form.

**How it showed.** A node that had just restarted refused an upload, and then threw on sending a report to node -1.

**Cause.** The end of a call for a due window asks for a report. Before its first directive a node has no idea of the time, and the fix let a fresh batch count for window 0 then. By the code, a batch with a time near 0 could do the same before.

**Fix.** Reports wait until there is a coordinator to send them to.

**Test.** `ClientsPartTest.aClientMayMeetANodeThatHasHeardNoCoordinatorYet`. Its first version passed without the fix, since a window has to end during the call.

**Cost.** None.
