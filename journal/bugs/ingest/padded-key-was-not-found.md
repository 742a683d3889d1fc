# A key with a space at an end was not found in a path

**Found by** a tester of the latest fixes (a model).

**How it showed.** A repeat of `retract --deny --key 'case 7 '` [denied an account again](repeated-retraction-denied-again.md) that had been allowed since.

**Cause.** HTTP trims a header, so the retraction was made under `case 7`. The command then asked for the untrimmed key in a path, and got a 404.
The look-ups of a key's turn and verdict had the same mistake.

**Fix.** A node trims a key in a path as it does in a header. All three routes share that code, and a fix in the Java client would have left other callers out.

**Tests.** `KeyBytesTest` and `RetractingTest.aKeyTellsItsRetraction`.
