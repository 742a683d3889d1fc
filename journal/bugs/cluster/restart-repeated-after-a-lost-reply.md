# A node restarts twice if the reply to its order is lost

**Found by** a tester (a model), from the code.

**How it showed.** A proxy dropped the first successful reply to `windlass nodes restart 2`. The command sent the order again, and the node restarted a second time.

**Cause.** Nothing records that an order has been carried out. `Windlass-Attempt` only keeps an earlier attempt from following a later one.

**Harm.** Time. The second restart waits for `fully_replicated` like any other.

**Options.** The client cannot tell a lost reply from a lost order.

| Option | Verdict |
|---|---|
| Do not repeat the order, or record the attempt before it is sent | Either could skip a restart and report success. |
| Record with each `Windlass-Attempt` which process it met | The command begins a new call after 15 s without an answer, and that has a new id. |
| Say how long ago the first order was sent, and spare a younger process | A repeat that is delayed by a second or two would still strike twice. |
| Name the process in the order | Built. |

**Fix.** The list of nodes shows each one's `process`, and an order that names one leaves any other alone. The command and the Java client always name it if the node is running. The node that takes the order compares it with a status that
rests on reports from after its turn began, so no message between nodes had to change.

**Test.** `RepeatedRestartIT`.
