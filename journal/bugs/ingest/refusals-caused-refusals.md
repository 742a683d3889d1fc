# After one burst, an idle node refused everything

**Found by** the tester of caps (a model).

**How it showed.** A sender that drops refused batches had one burst. The node then refused the rate that it had taken before, at 0.3% of its budget, until the sender paused.

**Cause.** Later windows leave room for the refused batches of earlier ones. A batch that was refused for that reason had room kept for it in turn, though it never came back.

**Fix.** While room is kept for earlier windows, a refused batch gets room kept only from its first retry on.

**Test.** `RefusalsTest`.

**Cost.** In a backlog, such a batch may be overtaken by later ones for the time of one retry.
