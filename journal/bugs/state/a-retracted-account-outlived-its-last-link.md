# A retracted account outlived its last link, which did not bind

**Found by** a tester, which was a model, in 0.7.0.

**How it showed.** With `--bind-kinds` or caps, 97 of 200 retracted accounts existed for good, without any link.

**Cause.** A link that does not bind leaves a note only if its account may need a link to exist. That was judged by the account's flag. A request with `accounts` and `seen` sets the flag only when the slow lane gets to it. A later, long retraction by name had marked the link by then, and took effect after it. So the first saw a link, and the second had no note.

**Fix.** The note is also written while the account's partition has names of the slow lane that have not been looked up.

**Test.** `MeetingsTest.aRetractionOfAccountsTakesEffectWhileALaterOneOfTheirLinksIsMarked`. The audit of shared state, made an hour before, had missed this: it asked what happens to the flag, and not who reads it before it is set.

**Cost.** Some more notes during that time, each of which takes a short read.
