# token-in-log

**Found by** the tester of limits and guards (a model), at `03dcd21`.

**How it showed.** A request with a token, sent in plain HTTP to the port between engines, was written to the node's log in hex.

**Cause.** Netty's exception for bytes that are not TLS has those bytes as its message.

**Fix.** That exception is logged in our own words.

**Test.** `SecuredClusterIT.aTokenThatIsSentToAnInternalPortIsNotLogged`, which also tries three other internal ports.

**Cost.** None.
