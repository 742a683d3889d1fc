# A key that is not ASCII had no turn

**How it showed.** After a batch was accepted under `zürich`, `GET /v1/keys/z%C3%BCrich` gave turn 0, and `zÃ¼rich` had the turn.

**Cause.** A header is read as one character for each byte, and a path as UTF-8.

**Fix.** That path is read by bytes too. Reading the header as UTF-8 would have lost the verdicts that are stored, and refused keys in other encodings.
No other name comes both ways: holds, lists and tags are ASCII.

**Test.** `KeyBytesTest`.
