# Input in scratch files left a job without passes no room for its open window

**Found by** those who fixed and tested the limits of memory (models), from the code.

**How it showed.** In the simulation, a sender held window 0 and sent more of window 1 than the heap has room for. One record of window 0 was then refused until a window closed, which the sender was keeping it from.

**Cause.** A job without passes must hold all of its open window, so that window got in only while all input took under three tenths of the heap. Input in scratch files counted too.
Leaving that out is not enough, since later input went there only once it had filled those same three tenths.

**Fix.** For such a job, later input goes to scratch files once all input takes one tenth of the heap, and only what is in the heap counts against the open window. The bound of three tenths is the same.

**Test.** `WaitingInputTest.laterInputLeavesAJobWithoutPasses…`.

**Cost.** Such a job writes later input to scratch files sooner.
