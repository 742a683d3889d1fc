# Moving `ca.pem` made `credentials` replace the first tokens

**Found by** the tester of the changes to settings and credentials (a model). No release had it.

**How it showed.** `ca.pem` was moved to the clients, the certificates were renewed and a node was restarted. All three `.token` files had been overwritten, and the old tokens got 401.

**Cause.** The change that keeps a token whose file was handed on needed another sign of a first run, and took a missing `ca.pem` for it. That file is only a public copy.

**Fix.** Tokens are made only by the run that makes `ca-key.pem`, or on request. Making them whenever the folder has no trace of them was the other choice. But a folder from 0.5.0
looks like that once all else has been handed on. So a first run that was killed between the key and the tokens now needs `--replace-token`, which the next run's error says.

**Test.** `CredentialsTest.theTokensStayIfTheAuthoritysCertificateWasHandedOn`.
