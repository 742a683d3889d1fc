# Several links from a record, and tags from a topic

**Problem.** A payment names a payer, a payee, a card and a device, and the source took one link from a record. Confirmed fraud arrives in a topic too.

**Several links** go into one batch, so a record still counts once. They share a time, so `late` and `future` hit all or none. The deny-list does not, and a letter as `denied` would invite sending the
record again, which doubles its other links. Such a record gets the reason `partial`. A link with a missing end is left out, since many payments have no device. That would hide a misspelt field,
so a link that none of the first 1,000 records has is logged.

**Tags** must apply in order: an add that was delayed in a paused node must not undo a later remove.

| Option | Outcome |
|---|---|
| A small consumer of its own, at least once | A replay or a delayed call gives a removed tag back. |
| Bookmarks in empty batches of links, and the changes beside them | Empty bodies are all equal, so two sources can both win a turn with different records. |
| **Let the calls for tags take turns** | The same chain, letters and resets as for links. |

A batch gives the tag or takes it, so a topic that alternates costs a round trip for each change. I did not measure that.

**Checked** on three nodes and three replicated brokers, through a reset, kills and pauses of sources, sinks, a node and brokers, and a rival sink: 240,000 records, 379,287 links, 2,417 letters,
the tags after 4,800 changes, and 616,870 merges were all right, in one run.
