# Renewed certificates lacked the load balancer's name

**Found by** a tester of the operator's tools (a model).

**How it showed.** The manual's renewal left out the names of the first run's `--http-host`, and every handshake by such a name failed after the restart.

**Cause.** The names came only from the command line.

**Fix.** Without the option, a host keeps the names on its certificate, and a new host gets those of the newest one. Reading certificates works for the folders of earlier releases too, which a new file of names would not.

**Test.** `CredentialsTest.aRenewalAndANewHostKeep…`.

**Cost.** Dropping all such names now takes `--http-host ''`.
