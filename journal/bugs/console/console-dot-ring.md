# console-dot-ring

**Found by** the tester of the console (a model), at `03dcd21`, in Chromium.

**How it showed.** A ring whose label is `.` could not be opened from Overview.

**Cause.** Members and history took the id only in the path, where a browser rewrites `.` and `..` however they are escaped. The page fell back on the label,
which was the same id.

**Fix.** Both calls also take `?account=`, and the console always uses that. The page alone could not mend it, since no other call names a second member.

**Test.** `ChangingConsoleIT.aRingWhoseLabelIsADotOpens`.

**Cost.** Two more routes.
