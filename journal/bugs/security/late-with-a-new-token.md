# Links were late when their sender's token was a few seconds old

**Found by** the tester of recorded runs (a model), on three secured nodes with no fault.

**How it showed.** A sender used a new token on 32 connections, 0.5 s before its window was due. Up to 24 batches got a 503, "busy checking tokens", and their retries were `late`.

**Cause.** A node reads the tokens every 10 s. A refusal [holds no window](strangers-delay-windows.md) if its copy lacks the token, and that was believed of a copy from before the token was made.
The refusals for connections and for large headers had the same gap.

**Fix.** Such a refusal gets a second look, on one thread, once the copy is fresh. It is noted then if the token may send links.

**Dropped.** Creating a token could wait 10 s, but that is longer than a client's attempt. Callers with one token could share a place in the wait, but then one false token could take every thread.

**Test.** `NewTokenTest`.

**Cost.** Refused strangers make a node read the tokens up to once a second, as other strangers already did.

**Left.** A batch with a new token counts only once the voters have answered, which usually takes milliseconds. It is not waited for if they do not answer, or if 256 other refusals wait for that answer.
