# Reads that took too long, or went on for nobody

**Found by** the reader of the project's records and the tester of the engine's answers (models), by reading.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A page of a store, for an old window, walked all later values of each block that had a quiet row among busy ones. Past 3 s it was dropped and began again. | Pages were bounded by bytes alone. | A page ends at the next block after about 30,000 such steps, and looks at no more than 131,072 keys. | `OldStoreExportTest` |
| An export broke whenever one page waited or took 3 s twice, so under lasting load it never ended. | Both ends timed the work by a fixed time. | The chaser that follows a slow call names it. The node says that it is still serving, and learns that its caller waits. | `RpcTest.anExportWaits…` |
| A path search, or any read of many rounds, went on after its client had left. | Nothing looked at the connection before the reply. | A `GET` looks once a second, before a round. | `LeftReaderTest` |

**What stays.** Other reads keep the 3 s for one query, since refusing them is what keeps a crowd from doubling its own load. A query holds its partition's lock, so a search for old values gives way to a waiting pass
after 3 s. A job's own `Query` cannot be interrupted. Pages of labels do not end early, because a page that is not full means the end of its slice to a node of 0.3.0.

**Cost.** A client that closes its sending side and waits for a read of over a second counts as gone. An export no longer moves to the standby of a node that is only busy.
