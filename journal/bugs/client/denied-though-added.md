# `ingest` calls a link denied that an earlier run added

**Found by.** The tester of the fixes to files and HTTP (a model).

**How it shows.** A file is sent while an account is denied, again once the entry is removed, and a third time once it is back. The second run adds the account's links. The third reports them as `denied`, though they are in their window. Nothing is lost or counted twice, and no label is wrong.

**Cause.** The third run gets the first run's verdict. `Rejudging` follows it to the second run's key only if an entry in it is no longer listed.

**What did not work.** Always following one key further only moves the fault: the first run then stores a refusal under that key as well, the second run goes past it, and the third stops at it. A client cannot tell a stored verdict from a new one, and cannot ask for a key's verdict without creating it. A fix needed one of those two in the HTTP interface.

**Fix.** [Keys that last](../ingest/keys-forgotten-too-soon.md) gave it the first: each run stores its own name as the memo, and goes on until it meets a verdict of its own.

**Test.** `IngestAgainIT.aLinkThatASecondRunAddedIsNotCalledDeniedByAThird`.

**Cost.** One more call for each batch with denied or future links.
