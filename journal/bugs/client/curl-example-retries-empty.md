# The curl example retried a piped body as an empty one

**Found by** the tester of clients and connectors (a model).

**How it showed.** With the first node down, `call ... --data-binary @-` printed `"accepted":0` and succeeded. The links were nowhere.

**Cause.** The first attempt had used up standard input.

**Fix.** `call` keeps what is piped, and gives it to every attempt. The example now pipes its own links.

**Test.** `RemoteCommandsIT.theExamplesInTheDocsRun`, whose first node is silent. **Cost.** The example needs `base64`.
