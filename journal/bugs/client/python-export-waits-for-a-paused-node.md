# A Python export waited ten minutes for one paused node

**Found by** a tester of the clients (a model), with `python-export-waits-for-a-paused-node.py`.

**How it showed.** `export_rows` raised `NoAnswer` after all of its patience, and had asked none of four healthy nodes.

**Cause.** Rows that were yielded cannot be fetched again, so the body may be silent for the whole patience. The same time-out held for the reply's first byte.

**Fix.** Until a slow call's reply begins, the client asks the node for `/live`, and leaves it if that gets no answer in 4 s. This also shortens the 60 s of the other exports, and the 30 s of `lookup_frame`. Behind a proxy, `export_rows` waits 60 s for the reply to begin.

**Test.** `test_retries.py`, `test_an_export_leaves_a_silent_node`.

**Cost.** A thread for each such attempt, and a probe each second while it waits.
