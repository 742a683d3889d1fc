# The ranks of a ring's trees ran out

**Found by** a review of the design (a model), by reading. Nobody has run it on a real node: it takes 240,000 trees in one ring.

**How it would show.** A ring that keeps losing and regaining links gets ever new trees of heights. At one in 3 s, the rank's 18 bits overflow after eight days, and every attempt at the window throws.

**Cause.** Each tree must be stronger than the last, and no id may come twice while a row of heights still has it. A rebuild only made the trees invalid, and kept both the rows and the ranks.

**Fix.** A rebuild erases the second forest's heights and ranks while it clears that forest, a slice at a time. A rank that no size of ring explains asks for a rebuild, with 98,000 trees to spare. A clearing that 0.7.0 has begun starts again from its first row, or a new tree could meet an old row with its id.

**Test.** `WornRanksTest` adds 10,000 to the rank in each window.

**Cost.** A rebuild writes the rows of small rings' old heights once more. Two more registers are stored.
