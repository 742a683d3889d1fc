# Tokens and the audit log

## How soon a revocation holds

A read of the metadata costs a quorum write, so a node cannot ask for each request. A watch would need a lasting session, and
a node that is cut off hears no watch. So each node reads the list every 10 s, which is 20 writes a second from 200 nodes, and
believes its copy for 30 s. The age counts from before the read was sent, or a node paused with the answer in its socket
would take an old list for a new one. The 20 s in between let an election pass unnoticed.

Failing closed has a price: without a quorum, `/v1/status` is refused too, just when it is wanted. Leaving it open would
show every node's address to a revoked token for as long as the outage lasts.

A new token should not wait 10 s. An unknown one makes the node read again if its copy is over a second old, and creation
takes a second before it replies. So the token works everywhere at once, and wrong tokens cost a node one read a second.

Streams and waits can outlast a revocation by an hour, so a GET is checked again before each write. A POST is not: a 401
after its links were accepted would break the promise that a 4xx accepts nothing.

## First tokens

Seeding the list only when it is absent is simplest, but then a lost `admin` token locks everybody out. Merging the node's file
at every start would bring revoked tokens back. The list therefore remembers the hash of each first token that it has ever
taken in, and takes in only new ones.

## Roles

No role includes another, and a token has a set. `windlass ingest` has to see the status and wait for windows, which led to
a fourth kind of route, open to any token, for replies that name no account. The access is a component of `Route`, so a
route without one does not compile.

## The log

With one bounded file, anybody who can reach the port could push all history out with refused requests, and ordinary ingest
would push out the reads. So there are four, each with its own bound.

When the log cannot be written, refusing everything would let a full disk stop ingest and block the revocation of a leaked
token. Refusing nothing would allow unrecorded reads. Reads are refused, since another node can answer them.

## Keeping changes, and keeping reads cheaply

**Problem.** Eight files of 8 MiB kept under four minutes at 2,000 lookups a second. Changes to watchlists were in the file of reads, so they went
with them. An administrator's change that could not be written left no trace but one rare warning, and a change to a watchlist was made and then
answered with a 503. Each line also opened, measured and closed its file under one lock for all four logs.

| Option for a log of changes that has filled its space | Result |
|---|---|
| Delete the oldest | Any `read` token could erase the record of an administrator's change by editing its own list. |
| No bound | The same token could fill the disk. |
| Refuse every change | Nobody could revoke that token. |
| Refuse changes to watchlists, and let an administrator's through (kept) | Nothing is deleted before its time, and only an administrator can pass the bound. |

Reads cannot be kept by age alone: 50,000 a second are 650 GB a day as text. So they have a size too, and passing it is logged and counted.
Compressing older files at gzip's fastest level makes a lookup of a random account 15.7 bytes instead of about 160.

I considered a queue and a writer thread, which batches the system calls. But a read must be recorded before it is answered, so each caller would
wait for that thread, and a hand-over costs more than the write. One `write` on a file that stays open was enough. The guard was timed alone, from the
token's hash to the written line and its compression, with 16 threads on four cores, old and new in turn, three times:

| | Before | After |
|---|---|---|
| CPU for a lookup, at 2,000 a second | 26 to 35 µs | 10 to 23 µs |
| CPU for a lookup, at 50,000 a second | 13 to 17 µs | 4.9 to 7.8 µs |
| p99 at that rate | 149 to 1,376 µs | 10 to 22 µs |
| Most in a second | 73,000 to 81,000 | 514,000 to 601,000 |

The file of changes keeps the name `admin.jsonl`, although it now has watchlists too. A new name would have silently ended whatever ships that file.

## Expiry

An expiry is a time in the token's record, which each node compares with its own clock, so it needs no message. The list has a new format, because
a release that passed over the field would accept the token for ever. Demanding one `admin` token that never expires would prevent a lock-out, but is
just what a security team forbids, and replacing a first token already ends one.
