# enum-loses-a-constant

**Found by** the fixer of [reordered fields](reordered-fields-misread.md), and shown by a test of the open bugs (models).

**How it showed.** A jar whose enum had lost or renamed a constant was accepted. Every read of a stored row with that constant then failed, and so did a window whose input had it.

**Cause.** Enums are stored by name, and the guards compared only the word "enum".

**Fix.** The record of the job's columns also holds each enum's constants, in the metadata and in backups. A start or a restore that lacks one is refused, and names it.

**Choices.** Nobody knows which constants were really stored, so all count. That also refuses a return to the jar from before a constant was added. Constants are compared only between jobs
with the same stores. Otherwise a jar that is refused a moment later for its stores would leave constants that keep the right jar out.

**What cannot be seen.** The first jar that 0.4.0 starts with is believed, as for the columns' names.

**Test.** `ChangedEnumTest`.
