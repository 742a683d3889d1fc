# strangers-hold-threads

**Found by** the tester of limits and guards (a model), as a lead.

**How it showed.** A caller without a token could ask for `/openapi.json` many times on one connection and read nothing. Each such connection held a thread and
one of 64 places for 60 s. The same holds for `/health`, on which a load balancer depends.

**Cause.** Replies were written on the call's thread, which waits for the reader.

**Fix.** A public call hands its reply to the connection and ends. The console's files are read once and shared, so an unread reply holds no copy.

**Test.** `UnreadPagesTest`.

**Cost.** About 170 KB of heap for the files. A stranger can still hold connections, up to the node's limit.

While testing this, `LimitsTest` twice waited in vain for a refusal of large headers. Its probe can be read before the last of its crowd. The
probe then takes the last place and frees it, and no later probe is refused. The crowd now grows after each probe that gets in.
