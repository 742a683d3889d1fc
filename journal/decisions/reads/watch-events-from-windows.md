# Watchlist events that are never stored

**Problem.** A reader that reconnects, to any node, must miss no event.

Storing events would need a writer that survives failures, a place to write, and a retention of its own. It was not built.
Rings never split, so a watched ring has changed in a window exactly if its size differs from the window before. Any node can work
that out again from two lookups, for either job, and the window is the event's id. All changes of a window are one event, so a
reader cannot stop in the middle of one.

What needed care:

- **A quiet list.** Its reader's last id would age past retention although it missed nothing. Blocks with only an `id` move it on.
- **Empty windows.** The stream asks for the next window with input. That search passes over expired windows in silence, so the
  oldest kept window is read after it, and not before.
- **The oldest kept window** has nothing to be compared with, so a gap includes it.
- **An account added later.** Each entry stores its first window, so a replay does not invent events from before.
- **Past retention** a reader gets a `gap` event and not a 410, after which a browser's `EventSource` would give up for good.

All lists are one metadata value. A key for each list would lift the limit of 900,000 bytes, but needs an index that can disagree
with the lists after a crash, and a deleted key starts its versions again, which defeats the cached copy.

The price: each stream makes two lookups for each window with input, and an event cannot say whether a ring took in new accounts
or another ring. The ring's history says that.
