# console-retracted-twin

**Found by** the tester of the console (a model), at `633a27b8`, in Chromium.

**How it showed.** After `"bob "` was retracted, its row in an earlier window opened `bob`, and Retract and deny there offered to remove that account's links. Typing the id did the same.

**Cause.** An id kept its padding only if the latest window had it so. That rule dates from when no account could leave. It was also applied to the console's own links.

**Fix.** A retracted id counts as known. The state could always tell, since such an id keeps its slot, and the 404 for an account's links now says `retracted`. The console's
own links carry `exact=1` if their id could be read as another, which also covers a listed id that no link has named. Marking the links alone was the first idea, but
left typed ids and links copied from 0.5.0 wrong. The owner's query is the old one with a wider request, so a node of 0.5.0 still answers it, as "never linked".

**Test.** `InterruptedConsoleIT.aRetractedIdIsNotTakenForItsTwin` and `aListedIdThatNoLinkNamesIsNotTakenForItsTwin`.

**Cost.** One more call for each id, and up to two for each reading of it that a window lacks.
