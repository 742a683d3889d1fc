# A repeated restore revoked tokens that its first run had kept

**Found by** a tester of the latest fixes (a model).

**How it showed.** A backup listed a revoked first token. The new cluster had new credentials, and its `first-admin` had been replaced or revoked.
The restore was interrupted and run again, and the second run revoked a sender's token. A restore that ended on another node than it began on did the same.

**Cause.** The restore [asks whether a revoked token has worked here](replaced-admin-hid-its-offspring.md) by looking among the `adopted` hashes. But its first run adds the backup's hashes to those, to bar them.

**Fix.** The list also names, under `foreign`, the hashes that only a restore has brought, and the question leaves them out.
The field is left out while it is empty, and the format stays 2, since nodes of 0.5.0 would refuse a higher one. Such a node drops the field when it changes the list, which at worst brings this bug back.

| Ruled out on paper | Why |
|---|---|
| Look only among the hashes that the cluster began with | A host that starts later can bring a leaked token too. |
| Revoke nothing once a restore has run | A thief could begin one, which spares his own token. |

**Tests.** `RevocationsTest.aTokenThatHasNeverWorkedHere…`. `aTokenThatOneRestoreHasSpared…` and `aListThatNoRestore…` guard what must not change.
