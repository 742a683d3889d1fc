# `lookup` stayed with a node that died while the file was read

**Found by** a tester (a model) that followed the manual as a fraud team would.

**How it showed.** The node in `--url` was killed 7 s into a large lookup. Ten minutes later the command was still calling it, beside three healthy nodes.

**Cause.** It learned the other nodes only after reading the whole file. `ingest` had that bug once, and the fix was not carried over.

**Fix.** It asks first.

**Test.** `LookupBesideFailureIT`.
