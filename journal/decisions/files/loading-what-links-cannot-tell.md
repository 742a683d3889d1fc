# Loading what an export's links cannot tell

**The problem.** A load sent only links, and three facts do not follow from them: that a link stayed in use between its two sightings, that an account exists without a link, and that an id was filled by links that are gone. Each gave other rings with the same settings.

## Expiry

| Option | Result |
|---|---|
| Refuse a cluster that has `--expire`, which can be set afterwards | Not built. It takes a restart of all nodes, and refuses a right export. |
| Send a sighting for each age between the first and the last | Not built. It invents sightings, and an age of an hour makes 8,760 of them for a year. |
| A row of input that holds expiries back (kept) | One number in partition 0. Being input, it survives crashes and is repeated with its pass. |

The hold ends at the start of the export's last window, and not at its end. An expiry that the old cluster made in that window is always still pending in the export, and so the new cluster makes it again.
An older one that is still pending cannot be made again, since a link's last sighting before that time may not be known. Its links go with the next expiry.

## Accounts

A new account arrives through the intake, shared passes, reused rows and the forest of a rebuild. A second way through all those would need its own proofs.
So the input has a row of its own type, which no reader of links sees, and a pass turns it into a link to itself with a kind that is no UTF-8. The link store is the only part that drops it.

## Full ids

The new cluster's links of a window are some of the old one's, so counting never makes an id full too early. It only misses some. The row for a full id is the same stand-in, and the screen reports it to the census as more neighbours than the cap.
Links of that window wait at the gate anyway, so the order within the window does not matter.

| Option | Result |
|---|---|
| Store all full ids at the start, each with a later date | Not built. Passes take any id with a date for full already. |
| Export whether each link binds | Not built. Every reader works that out from the dates, and later links need the id's state too. |
| A dated row between the batches of links (kept) | The rows go through the same pipeline as dated tags. |

They are sent only if the window, the kinds and all caps are the same. A move to other caps is meant to work the rings out anew.

## Checks

A cluster with windows of a second, a cap and forgetting expiries exported 121,998 links, 200,000 lone accounts and 38,569 full ids, so most ids were full by links that had expired. Three nodes loaded that in 18 s on four shared cores,
although the command and a node were killed once all was sent and the command was run again. All labels and full ids were the same. An export of 300,000 accounts that had each lost four links took 5 s, as it did with those links.

## What does not move

That an id was once retracted. The old cluster has only hashes of most such ids, and a new cluster is the manual's way to be rid of them.

The removal of a tag whose name the old cluster has never had. Storing it would give a mistyped name one of the 64 tags for good.
