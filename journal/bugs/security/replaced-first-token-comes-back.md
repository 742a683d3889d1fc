# A first token that had been replaced could come in later, and replace its successor

**Found by** the tester of the fixes to the guards (a model), from the code.

**How it showed.** An operator replaces `admin.token`, and copies the new folder to a host that is not restarted yet. That token is lost too, and is replaced through another host. When the first host
starts, the lost token becomes `first-admin`, and the latest is revoked.

**Cause.** The cluster remembered the first tokens that it had taken in. Any other was taken for newer than all of them.

**Fix.** `windlass credentials` reads the hashes in the hosts' folders that it wrote before, and lists the replaced ones in each new folder. A cluster that has seen that list never takes them in.
The file had the field already, so no format changes.

Two other ways were dropped. Comparing the tokens' times trusts the clock of the operator's machine, and a copy of a file changes its time. Revoking the listed tokens would leave no administrator
if an operator put an old `admin.token` back.

**Test.** `CredentialsTest.aFolderFromBeforeTheLatestReplacement…`, which failed before.

**A lead that is no bug.** `token create` gets a 409 if its first reply is lost. Nobody knows that secret, the command fails, and its message says to revoke the name. To return the secret again, the cluster would have to store it.
