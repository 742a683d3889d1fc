# A refused request garbled other connections' batches

**Found by** the tester of the fixes to the guards (a model).

**How it showed.** On a busy secured node that refused large headers, batches of only valid rows now and then got a 200 with `invalid` rows, or a 400. In one of my own runs a wrong link, `1,2,32`, was stored among 2.4 million of `1,2,3`. Rows that are all alike would hide most such.

**Cause.** When Jetty's parser refuses a request, another thread sends the reply and then resumes the connection, while the first is still in `onFillable`. Both use and release one pooled buffer, so it could be filled or
released after another connection had taken it. The tester read this from the bytecode of Jetty 12.1.15, and I confirmed it with the test. By the code any malformed request can do it, also in 0.3.0.
`HttpThreads` makes it likelier, since it resumes on the replying thread at once.

**Fix.** `MeteredConnection` lets one thread at a time into `onFillable`. A second call is counted and made by the first thread, so nobody blocks. I first meant to delay the reply until the parser's thread had left.
But after a pipelined request that thread asks for more input, which lets in another. Unpooled buffers would have cost every request.

**Test.** `MeteredConnectionTest`, which failed before. The tester's script showed garbled batches in 4 of 8 runs before the fix, and in 0 of 8 beside them after it.

**Cost.** Two atomic operations for each read.
