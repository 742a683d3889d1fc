# Jetty on platform threads, with lanes

## The problem

HTTP shares a JVM with the engine, whose heartbeats run on virtual threads. A node may have one core. Decoding a 16 MiB
body or writing an export is plain CPU work, and the JDK does not pre-empt a virtual thread. The interface also asks for
things that frameworks tend to hide: a problem document for a request that is not even valid HTTP, an export that breaks
its connection, and ids such as `..` and `a/b` in a path.

## The choice

Only Jetty's core API was built, so this is an argument and not a measurement. Helidon SE runs every request on a virtual
thread, which would put decoding on the heartbeats' carriers unless each heavy step hopped to another pool. With Jetty a
request gets a platform thread, which the operating system pre-empts. The price is a thread for each waiting call, hence
the limit of 1,024. A node that had served a few requests had 7 HTTP threads. The lookup of one account has since
[lost its thread](../reads/lookups-without-a-thread.md).

Jetty's source was not at hand, so each assumption about it became a test on a raw socket (`ProtocolTest`, `ReadTest`).

- A client that sends `Connection: close`, as Python's `urllib` does, could be given a body that ends at the close. A cut
  export would then look whole. Exports force chunks, and refuse HTTP/1.0.
- A refusal is written first, and the rest of the body is discarded afterwards, without a thread. Draining first would
  never answer a client that announces 100 GB and sends nothing. Not draining resets clients that send before they read.
- Paths are split before they are decoded, with Jetty's checks off, since no path maps to a file. Jetty still refuses
  `%00`, so an id with a NUL can only be looked up through a body or a query.

## Bounding memory

Reserving a body's `Content-Length` up front gives the quickest 429. It also lets a few senders that stall after their
headers hold the whole budget for a minute. So the reservation grows with the bytes that have come: 32 KiB, then 16 times
as much at each step, each including what decoding will need. A body that has been read is never refused by its lane.
A request that is alone always gets its memory, or a small heap would refuse a legal batch for ever.

Each kind of call has its own lane, so that a flood of links leaves lookups and the status alone. In `WindowsIT`, 64
bodies of 16 MiB arrive at once at a node with a 768 MiB heap.

No reply is stored for an idempotency key. Invalid links follow from the body, and late and future ones from two numbers
in the engine's verdict, so a repeat computes the same reply again.

## Decoding

Fingerprint and decoding of a batch of 20,000 links on one thread, in millions of links a second. These are the last two
of three one-second rounds in each of two runs, on 32 cores with a load average of 47 and of 142, so they are rough.

| Body | Rate |
|---|---|
| binary | 94 to 126 |
| CSV, integer ids, split in place | 8.8 to 10.7 |
| the same through FastCSV and `Long.parseLong`, with no fingerprint and no check of the ids (second run only) | 4.3 to 4.7 |
| CSV, text ids of 20 bytes and a kind | 4.4 to 6.8 |
| CSV, RFC 3339 times, through `Instant.parse` | 0.9 to 1.0 |
| JSON lines, a Jackson parser for each line | 1.5 to 2.8 |

The CSV splitter was written before FastCSV was timed, for another reason: a library that works on characters has
replaced or refused bad UTF-8 before it knows the row. Replacing would merge two ids, and refusing would spoil the whole
batch. JSON lines and RFC 3339 times make objects for each link, and have not been tuned.

## Exports

A page of labels takes several rounds of questions to other nodes. With one page at a time, 10 million labels on five
nodes took 4.6 to 5.1 s once warm. Fetching four shares ahead took 2.1 to 2.7 s. The load average fell from 224 to 176
between the two, which may be part of the gain.
