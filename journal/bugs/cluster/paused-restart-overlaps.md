# A paused restart call could overlap the next

**Found by** the fixer of [restarts at once](restarts-at-once.md) (a model).

**Cause.** The turn lasts 10 s. A node that was paused between its last check and its order sent the order afterwards, in somebody else's turn. One more check before
sending would only have made the gap smaller.

**Fix.** The caller connects first, and then checks that less than half of its turn has passed. The other node hangs up after a second without an order. So a pause before
the check fails the check, and one after it meets a closed connection. A target that is itself paused counts as down, which bars the next restart.

**Test.** `RestartOrderTest`.

**Cost.** A restart call that takes over 5 s gets a 503.
