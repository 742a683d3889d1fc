# Resuming with one changed parameter dropped all the others

**Found by.** The tester of the operator's tools (a model).

**How it showed.** A cluster that was started with `--param factor=2 --param offset=5` and resumed with `--param offset=7` published 17 where 27 is right.

**Cause.** The stored parameters were used only if none was given.

**Fix.** Each parameter replaces only its namesake. A job refuses a parameter that it does not ask for, so a new jar could then never have dropped one. `--param NAME` with no value does that.

**Test.** `JobOptionsTest`.

**Cost.** A script that dropped a parameter by leaving it out must now name it.
