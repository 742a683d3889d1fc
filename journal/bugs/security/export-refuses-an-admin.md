# The role that the manual named could neither export nor load

**Found by** the tester of the operator's tools (a model).

**How it showed.** With only `admin`, the export failed for lack of `read`, and the load for lack of `ingest`.

**Cause.** The export lists the retractions and the deny-list, which needed `read`. The load sends links.

**Fix.** An admin may list the retractions, and the export gets the deny-list by a call of its own. I first opened the usual call to admins, but `SecuredClusterIT` relies on their not reading it. For the load the manual was wrong, and now names `admin` and `ingest`. Letting `admin` send links would undo the rule that no role includes another, for every backup's token.

**Test.** `RestoredTokensIT.anAdminExports…`.

**Cost.** None.
