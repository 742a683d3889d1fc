# A refresh that was under way wiped out a new selection

**Found by** CI on busy cores, where `TruthfulConsoleIT.aViewThatStandsStillForASelectionSaysSo` failed once.

**How it showed.** Text was selected in the Cluster view, which never said Paused.

**Cause** (read, and not reproduced). The page looked for a selection only before it began a refresh. One that began during the read was replaced with the content.

**Fix.** New content of the same view waits until the selection has ended.

**Test.** That one, unchanged. It meets the case only by chance.
