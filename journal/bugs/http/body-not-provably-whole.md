# A body that was cut, or eaten by the idle timer, passed for whole

**How it showed.** A chunked upload that ended between the CR and the LF after a chunk was stored, and `3,4,12345` was published as `3,4,12`. And 3 of 22,474 batches that
were aimed at the moment of a connection's idle time-out got a final 400. With the threads ordered by a debugger, an empty batch took the key.

**Cause.** We trusted Jetty's last chunk. It also hands one out when its parser has been closed, and after another thread has discarded the body. Its timer does that to a
request that is parsed and not yet handled. Jetty 12.1.16, which we now use, does both still.

**Fix.** Two mends were first thought of: read once more after the last chunk, and compare with `Content-Length`. The first rests on another accident of Jetty's, and neither
sees a chunked body that has lost its middle. So the connection now notes what its parser has met on the wire: how many bytes of body, and the end. A reader gets an end only if both agree
with what it has read. A cut is a 400 as before, and a loss on our side is a 503, which clients retry.

The timer takes its turn in the counter that already keeps two fills apart. A lock would have let it block the one thread that watches all connections.
It closes an idle connection within its turn, since Jetty does so only afterwards, when a request may have arrived.

**Test.** Four of the cases of `WholeBodyTest` failed before, also on 12.1.16.
