# Schemas for the wire and the disk

## The problem

The bytes of a message or a stored record followed from its Java declaration: components in order, enums and members of sealed
interfaces by name, and a message's type by the hash of its class name. Reordering two components changed stored data without any
warning from the build. A reader could not pass over a field, so every new component was a new protocol version, and the greeting
refused any version but its own. Each upgrade stopped all nodes.

The old readers were fragile too. `Control.Format2` was meant to be 0.2.0's layout, but it was built from the live `Plan`. When
a plan's base became a `Version`, the old format changed with it, and needed a copy of `Plan` in the same commit.

## Options

**SBE** was not tried. Its messages are a fixed block and then groups, and the engine's are trees with optional parts and
choices. The speed that it offers is in bulk data, which here is already one opaque copy.

**Generated Protocol Buffers classes.** `protoc` makes 70,000 lines of Java from the two schemas for messages alone. The engine
works with records, so each would need a mapping both ways, or the engine would have to be rewritten on builders. To measure this
I mapped `Frame`. Generated code cannot let `Rows` write itself into the frame, so the rows go through an array of their own, and
a large frame takes twice as long to write.

**One binding of records to descriptors.** `protoc` only compiles the schemas. A component finds its field by name, and the
library's `CodedOutputStream` and `CodedInputStream` do the bytes. It is about a thousand lines, once. `SchemaTest` has the
library's own parser read and rewrite every message, and the bytes must be the same.

Nanoseconds of CPU to write + read one envelope, the best of 12 rounds. The machine was busy with other work, so these
compare the options and are no figures for the docs.

| Message | Old codec | Generated | Binding, with a loop | Binding, with chained handles | Bytes, old and new |
|---|---|---|---|---|---|
| Ping | 13 + 20 | | 76 + 59 | 38 + 38 | 15, 13 |
| Lookup | 152 + 84 | | 268 + 187 | 107 + 109 | 89, 74 |
| Barrier with no rows | 294 + 156 | 156 + 219 | 412 + 270 | 225 + 140 | 124, 45 |
| Frame of 8 × 16 rows | 1,071 + 588 | 1,031 + 1,046 | 1,528 + 1,008 | 908 + 595 | 3,396, 3,326 |
| Frame of 8 × 10,000 rows | 111,000 + 108,000 | 242,000 + 108,000 | 110,000 + 114,000 | 116,000 + 104,000 | 1.92 MB, the same |
| Submission of 10,000 links | 11,800 + 15,600 | | 13,200 + 13,500 | 11,800 + 14,000 | 240 kB, the same |
| Report | 1,742 + 1,048 | | 1,914 + 1,145 | 610 + 619 | 466, 231 |
| Directive | 680 + 346 | | 840 + 506 | 262 + 305 | 204, 129 |

I expected a plain loop over the fields to match the old codec, which used reflection as well. It took up to twice as long on
small messages with content. Chaining each record's accessors and fields into one method handle lets the JVM treat tags and
codecs as constants. That made all messages as fast as before or faster, except the empty ping, which costs 40 ns more. The price
is that a reader wants fields in ascending order, and refuses any other.

The binding also costs at start. In a cold JVM without the launcher's ahead-of-time cache, loading the descriptors took 0.14 s of CPU,
and binding six stored formats 0.17 s.

## Old data

Rewriting all ledgers at the upgrade would need twice the disk, and a protocol for being interrupted. Every record already began with a
version byte, so old records stay where they are, and are converted when read. The only write is the rename of the directory's marker.

Frozen records in `engine.released` describe the old layouts, and refer to no live record. They are converted by writing them with
the same binding and reading the result as today's record. So a new field needs no change there: it is absent, as it would be from an
older node. This costs old records two more copies, until checkpoints and expiry have replaced them.

The samples of `ReleasedTest` were written by 0.2.0's own encoder from its own classes, with a different number in every component.
Their expected text was printed from those classes too, and then edited for the three records whose arrangement has changed.

## What an older node does with the unknown

A field is passed over. An enum's value reads as 0, so 0 is the cautious value of those that are likely to grow: unavailable, unknown,
absent, repairing. An unknown case of a stored choice is an error. Dropping an attachment from a manifest would lose its ledger the
next time that the older node wrote the manifest.

Unknown fields are not carried along when a record is rewritten. That would need a slot in every record and in each of its `with`
methods. Instead a new stored field must be safe to lose, or arrive over two releases.

As a trial I built a second release, with a new first component in `Report` and in a directive's `Authority`, a new notice sent
with every report, and protocol version 4. Three real nodes were moved to it one at a time, with a window of links after each. Every window was
published, and every node gave the right label and size. The coordinator was the last to move, so a newer coordinator with older nodes was not tried.

## Large frames

A frame was written in its fiber's turn, which heartbeats wait for. At the rate in the table, the largest frame of 96 MiB holds the turn for
5 ms at the least, and longer while the heap makes room for it. Requests and answers from 4 MiB on are now written on the compute threads.
Smaller ones, which include a loop's usual frames, are not worth the change of threads.

Frames are read on the network's thread, outside the turn. I moved large ones to the compute threads too, and took that back. They would
have queued there without a bound, in front of the gate that limits how many batches wait in a node.
