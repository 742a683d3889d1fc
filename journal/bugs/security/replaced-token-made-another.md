# A replaced `first-admin` could still make a token

**Found by** a tester of the fixes (a model), from the code.

**How it showed.** A node believes its copy of the tokens for up to 30 s. In that time the lost `first-admin` could make a token that outlasted it. So could any revoked token whose name had been given out again.

**Cause.** The write that adds a token checked that its maker still existed, by name.

**Fix.** It checks the maker's hash.

**Test.** `RevocationsTest.aReplacedTokenMakesNoOther…`.

**A lead that is no bug.** On a real node, a writer and a hold kept calling after their token was revoked. Each call got a 401 and renewed nothing, and they lapsed after their own 5 and 8 s.
To end them sooner would make the links of a sender late that is only changing its token. Any `ingest` token can delete them.
