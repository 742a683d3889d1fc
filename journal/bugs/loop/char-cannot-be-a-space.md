# A `char` column could not be a space

**Found by** the tester of jobs and reads (a model), from the code.

**How it showed.** A record whose `char` was a space or a tab was `invalid`.

**Cause.** Every value but a text is stripped, so that numbers may be padded. That left nothing of a space.

**Fix.** A `char` of exactly one character is taken as it is. Longer values are stripped as before, so `" a "` still works.

**Test.** `CharColumnTest`.

**Cost.** None that I know of.
