# Commands of the Redis protocol that found no room

**Found by** two testers (models), one of libraries and one of clients.

**How it showed.** In three ways, on nodes of 600 or 700 MiB.

- 48 connections without a token, each with an unfinished command, made 20 of 20 valid lookups fail.
- Four pipelines of 12.5 MiB, which the manual allows, hung until they were reset.
- Of 100 clients that each sent one large `MGET`, 76 got `TRYAGAIN` and then lost their connections.

**Cause.** A connection knew only two answers to a command that did not fit: stop reading, or close. Stopping is a deadlock if the client reads nothing until it has sent all. And the room that a connection could take did not depend on its token.

**Fix.** A third answer: drop the command, and refuse it in its turn. `CommandReader` finds the end of a dropped command without keeping its bytes. `Burst` counts such commands, so any number takes the memory of one. `RespConnection` drops its backlog when that exceeds its room and no read under way will free any.
The room is the account of memory with a token, and 4 KiB without.

The same mistake was in three more places. A stranger's `MGET` reserved 5 KiB for each id until the guard had refused it, and now keeps no ids. One read from its socket could bring 64 KiB, and now brings 2 (`ReadSizes`). Its unread replies could take 1 MiB, and now end the connection.

**Other ways.** Closing with an error is what Redis does before `AUTH`, and is simpler. But the manual says that `TRYAGAIN` and `NOAUTH` keep the connection, and pools rely on that. Waiting for memory fails when four pipelines each hold a quarter of it.

**Tests.** In `RespServerTest`, `aCallerWithoutAToken…` and the two `withoutMemoryA…` for a large command and a pipeline. All three failed before.

**Cost.** Under a shortage, a `PING` or `HELLO` that waits behind lookups gets `TRYAGAIN` too. With TLS a stranger can hold one record of 16 KiB more while its token is checked.
