# `JobBoundaryTest` failed after an unrelated change

**Found by** the fixer of stalls (a model), when one more fiber had changed the course of seed 1.

**Cause.** A sound run lists the paths on which the engine calls the job, and a further run for each then throws there. One path is taken only by a node that is last at a barrier. The two kinds of run made different calls, so the second never took it.

**Fix.** Both now make the same calls, and so take the same course until the job throws. No assertion changed.
