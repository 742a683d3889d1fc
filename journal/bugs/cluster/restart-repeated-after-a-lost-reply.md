# A node restarts twice if the reply to its order is lost

**Found by** a tester (a model), from the code. It is open.

**How it showed.** A proxy dropped the first successful reply to `windlass nodes restart 2`. The command sent the order again, and the node restarted a second time.

**Cause.** Nothing records that an order has been carried out. `Windlass-Attempt` only keeps an earlier attempt from following a later one.

**Harm.** Time. The second restart waits for `fully_replicated` like any other.

**Why there is no small fix.** The client cannot tell a lost reply from a lost order. Not repeating it, or recording the attempt before the order is sent, could skip a restart and report success, which is worse.
The order would have to name the process that it is meant for, which changes the listing, the call and the message between nodes. None of these was built.

**Test.** `RepeatedRestartIT`, marked `@KnownBug`.
