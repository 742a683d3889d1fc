# The Python writer never finished on a slow line

**Found by** a tester of the libraries (a model), with `python-never-ends-on-a-slow-line.py`.

**How it showed.** At 2 Mbit/s, 3.7 MB of links had no verdict after 63 s, with 16 MB carried.

**Cause.** A batch always had 4 s, counted from when the system had taken its body. The body of an attempt that was given up also went on travelling, beside the next attempt's.

**Fix.** The time-out of a body over 64 KiB doubles after each time-out, and later batches start with twice the time that the last one took. A closed connection drops what it has not sent. An attempt with over 8 s leaves a node that answers no probe.

Writing the body in pieces, with `TCP_NOTSENT_LOWAT`, was weighed. It would not see a proxy's buffer, and Windows lacks it.

**Test.** `test_writer.py`, `test_a_large_batch_gets_as_long_as_its_line_needs`.

**Cost.** After several time-outs, a large batch waits longer at a node that answers probes but not batches.
