# A newcomer with the wrong jar ended the node that it was to replace

**Found by** the tester of the operator's tools (a model), from the code.

**How it showed.** A node was started for a `replace` with a job that had moved a column. The step began, the old node stopped for good, and then the new one refused to start.

**Cause.** A newcomer's settings were checked before it asked to be admitted, and its job's columns and stores only afterwards.

**Fix.** The check before admission also reads the stored columns and the control record's shape. It writes nothing, so a newcomer that is never admitted leaves no names behind.
Columns are still recorded, and both are checked again, once the node is in.

**Test.** `FaultyJobIT.aNewcomerWhoseJobDoesNotFitReplacesNoNode`.

**Cost.** Two more reads of the metadata at each start, one of them of the control record.
