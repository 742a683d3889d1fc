# The test that no node stores a secret raced with a rename

**Found by** a run of the whole suite on a loaded machine.

**How it showed.** `SecuredClusterIT.aRevokedTokenIsRefused…` failed once, because `metadata/reached.…` did not exist.

**Cause.** The test lists the files of running nodes and then reads them. A voter keeps its position in the name of an empty file, and had renamed that in between.

**Fix.** The test was wrong, and now passes over a file that has gone. It reads all others as before. A second reader (a model) agreed, and had it also assert that some were read.
