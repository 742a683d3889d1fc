# An export of expired links said that the window was gone

**Found by** the one who fixed the console (a model).

**How it showed.** `/v1/windows/W/links` answered "Window W is no longer kept", although its labels could be read.

**Cause.** The engine has one error for both kinds of expiry, and only the call for the busiest accounts worded it for links.

**Fix.** Both calls share that wording.

**Test.** `ChangedSettingsIT` asks for it from both. It was not run without the fix.
