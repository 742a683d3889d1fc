# `ingest` repeated the refusal of an id that the cluster had since allowed

**Found by** a tester of clients and connectors (a model).

**How it showed.** The cluster refused `NA`, and advised `--allow-id`. After a restart with that option, a second `ingest` got the stored refusal and closed the window.

**Cause.** The command judges such rows again if the refusal ends with `--allow-id`. The message had been reworded, and no test had the real cluster's words.

**Fix.** It looks for the option anywhere in the message. A reason of its own would be sounder, but verdicts that 0.7.0 has stored have only the words.

**Test.** `IdAllowedLaterIT`, against a real cluster. Only the tester's script was run against the old code.
