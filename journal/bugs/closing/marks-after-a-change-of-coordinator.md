# Writers after a change of coordinator

Three things differed from what the interface says.

| What happened | Fix | Other options |
|---|---|---|
| A new coordinator showed a writer's last stored mark, which may be minutes old, and closed nothing until the writer had called. | Each node remembers the marks that its replies have shown, and a new coordinator collects them before it answers. The coordinator's own node has another remember its marks. | Storing each mark costs a write to the voters. Telling all voters costs four messages for each. Neither was built. |
| `registered` was false if the first reply to the node had been lost. | Each call has a random number, and the writer is stored with that of the call that registered it. | |
| Only the coordinator's `--max-retry-wait` counted, so a failover could change it. | The longest value among the running nodes counts, as for `--keep`. No test covers nodes that differ. | Storing it would need a way to change it. |

The same number keeps a remembered mark from counting for a later registration of the name. Without it, a writer that had ended far ahead would close the windows of its successor.

A mark still moves back if the coordinator fails together with the one other node that knew it. That only delays.
