# Tokens and the audit log

These are design decisions. Nothing here was timed.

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
