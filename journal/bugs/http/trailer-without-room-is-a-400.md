# A trailer that found no room got a final 400

**Found by** the tester of the fixes to the guards (a model).

**How it showed.** While a node had no memory for large headers, a valid chunked batch with a trailer of 3,000 bytes was told that its chunks were malformed. No client retries that.

**Cause.** Once the headers are over, Jetty reports any refusal by the parser as an early end of the body.

**Fix.** The body's reader asks the connection whether it has refused, and answers with the 503.

**Test.** `LimitsTest.aTrailerThatFindsNoRoom…`, which failed before.
