# A refresh that was under way spoiled a typed window's number

**Found by** CI on a slow machine, where `TroubledConsoleIT` typed 3 over the window's number and got "Window 17995791703 is not published yet".

**Cause.** The fault was the console's. A refresh does not begin while a field of the bar has the focus, but one that had begun still wrote the new number when it ended. That dropped the selection, so the 3 was appended.
It is the kind of [the wiped selection](refresh-wipes-a-new-selection.md), whose fix had covered only selected text in the page.

**Fix.** A refresh now waits at its end for everything that would have kept it from beginning: typing, a pressed mouse button, a focused table. A view that the user has asked for does not wait, so the bar keeps what is typed or selected in it. So does a form that is drawn again.

**Tests.** Three in `InterruptedConsoleIT` hold a reply back, or change the list, between selecting and typing. Before the fix, `aRefreshThatIsUnderWayLeavesTheWindowsNumberToItsUser` went to window 20 in place of 0.

**The tests' own races.** We read all browser tests for what else a stall could break, and mended it in `Browser`. A toast lasts 6 s, so the page now records them. A click waits until no part of the view is still being read, since that would move its target, and until its button is enabled.
Tests that hold a retraction's call switch off the page's limit of 30 s for it, and those that hold a read first let the view finish its own.
