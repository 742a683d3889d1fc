# An export lacked the changes of tags that a prefix agreed with

**Found by** the tester of the operator's tools (a model).

**How it showed.** `ip:1` was tagged by hand while a prefix gave it that tag, and `proxy:1` cleared while none did. Under other prefixes, neither change was there.

**Cause.** `TagPass.mark` stored a change only if it altered the id's present tags.

**Fix.** It stores every change, and passes on to the rings' counts only those that alter something. A load sends additions before removals, since a cluster ignores the removal of a tag whose name it does not know.

**Test.** `MoveIT.aChangeByHandMovesAlthoughThePrefixAgreedWithIt`.

**Cost.** Clearing a tag from an id that never had it now takes a row, as tagging it does. The changes that 0.7.0 did not store cannot be brought back.
