# Later input kept the open window out of the budget of memory

**Found by** the tester of the later mends (a model).

**How it showed.** A sender held window 0 and sent much for later windows. Its batches for window 0 then got 429s for lack of memory, on a node with next to no state. Nothing could run until it let go of the window.
The components job has the same fault, once the open window's new accounts have used the ninth of the room that later input leaves.

**Cause.** Input that has not run counts as if all its accounts were new. Only running it corrects that guess, and it cannot run before the open window has closed.

**Fix.** Once a shortage has settled, a batch that has nothing for a later window is judged without the later input. Later input is still taken only as far as everything fits by the guess.

If the guess was right, the state now outgrows the pages and goes on in scratch files. That showed a second fault, which a job with much state for little input could already meet: such a cluster ran, but after a restart
no node was given its partitions back. Now the nodes may have as many partitions as before, unless their memory has been lowered. The stored sizes of the partitions say what that memory was.

**What was rejected.**

| Idea | Why not |
|---|---|
| Keep more room for the open window | The sender is then refused its later batch instead, and waits just the same. |
| Stop the later window when the pages are full | It would leave acknowledged input unpublished. |
| Judge the open window alone at all times | A burst could overfill a cluster that needed only to wait for a pass. |

**Tests.** `BudgetTest.laterInputDoesNotKeepOut…` and `aClusterWhoseStateHasOutgrown…`.

**Cost.** The open window waits 3 s for the shortage to settle. At worst the state is nearly twice the pages. The cluster is then slow, refuses writes, and waits for a lost node to return.

**Left.** A batch that also had records for a later window was still refused, [until the next fix](batch-across-a-held-window.md).
