# A body that was still arriving held no window

**Found by** the tester of recorded runs under faults (a model).

**How it showed.** After one crash, a retry that took 3.4 s to upload had all its 17,000 links rejected as `late`.

**Cause.** The engine heard of a batch only once it had been read and decoded.

**Fix.** The endpoint opens a `BatchArrival` before it reads a byte. Until the batch is submitted it is pending for any window, and then only for its own, still from its first byte.
A window waits only for calls that began before the coordinator asked, so a steady stream of uploads cannot keep it open. The end of a call causes a report only if a report had
named it, or each batch would cost one.

**Tests.** `ClientsPartTest.aBodyThatIsStillArrivingHoldsItsWindow`, and `UploadsTest` for the endpoint.

**Cost.** A window waits for the uploads that are under way when it is due, each for 60 s at most, if it keeps [the least rate](../http/stalled-upload.md).
