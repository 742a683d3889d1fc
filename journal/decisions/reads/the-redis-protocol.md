# Lookups by the Redis protocol

## The problem

A request for each lookup pays for its own packets: the client's socket alone [takes a node 20 µs](the-limits-of-lookups.md). Only a client that sends many lookups in one write gets under that. Few HTTP/1.1 clients pipeline, and every Redis client does. Services that score payments have one already.

## Decisions

| Question | Chosen | Instead of | Because |
|---|---|---|---|
| Where does a client connect? | To any node, as to one Redis | Redis Cluster, with slots | A label is not at its account's owner, and an `MGET` may not cross slots there. Nodes [gather](lookups-in-batches.md) instead. |
| What is a value? | The JSON of `GET /v1/accounts/ID` | A hash, or a bare label | It carries the window, and there is one format to document. |
| What parses commands? | `CommandReader`, into the columns of a batch | Netty's Redis codec | That makes several objects for each argument. This was judged from its design, and not timed. |
| Who checks tokens? | The guard of HTTP, once for the commands that came together | A check at `AUTH` alone | A revoked token must stop working on an open connection. |
| How are lookups audited? | One line for those that came together, or with `--audit-reads counts` a line a minute for each token | A line for each | At 250,000 a second the log would be the largest thing that a node writes. Counts are not the default, since the log then no longer says who looked at which account. |

## A flood, and a slow reader

Commands wait for memory, then for their token's check, then for their read, then for the socket. Each stage holds up the one before, so at last the node stops reading.

That alone deadlocks with a client that writes a whole pipeline before it reads anything, as redis-py does: each side waits for the other's socket. So a connection may hold 16 MiB of unread commands, which count in the memory for reads. A pipeline of 100,000 commands from redis-py 7.4 passes.

## A wrong guess: sending everything again

The Java client first sent all its open lookups to the next node whenever its own was silent for longer than usual. On six cold nodes at 100,000 a second, all were slow at once. Each client doubled its load, and the cluster never caught up. Now a client sends 16 of them, and the rest only once the other node has answered some.

## Tried with

`redis-cli` of Valkey 9.1 and redis-py 7.4 by hand, and Jedis 6.2 in `RespIT`, which has TLS, tokens, revocation, the audit log, and a node that is paused or killed. The checker makes half of its lookups of the latest window by this protocol. Lettuce 7.9, redis-py 7.4 and `valkey-cli` were later run by hand against three secured nodes, with pipelines of 50,000 and 100,000 commands.
