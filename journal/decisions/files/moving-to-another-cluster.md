# Moving links and tags into another cluster

**The problem.** The window, the partitions, the prefixes and the caps are fixed, and a restore keeps them. Distinct links had no bulk export: one connection read 253 accounts a second.

## Where the links come from

| Option | Result |
|---|---|
| Take a backup, and convert its pages in the command | Not built. Links are stored by address, so the command would need every account's id at hand, and a second reader of all stored layouts. |
| A query that scans each partition's link store (kept) | It needs no memory that grows with the graph. A page's addresses become ids in one further round. |

A query of an earlier window could not tell a last sighting that a later window had replaced. On a live cluster every window is an earlier one within a second. Backups already restore those times, so `setsWithLastTimes` gives queries the same, and the export renews a backup's hold on its window.

Each link is stored at both ends, and a busy end in two places with different sightings. The lower address's end is listed. Its owner asks the neighbour's partition only if it has that partition's mark, and the neighbour's partition asks the owner for each entry that it keeps for another.
So a graph without hubs takes no such question.

Nodes write the Parquet, and the command only copies bytes, so the work spreads over the cluster. The price is that a failure repeats a whole file, which is half a node's share of a table.

## Loading

The links go through `ingest`'s usual sorting, keys and watermarks, but not through its reader of tables. That reader doubts ids and guesses units, and its horizon refuses rows far past the rest, while a cluster has already published these.

No row of input makes an account without making a link. A link to itself does it, and stays visible among that account's links. Retracting it afterwards would hide it, but would need windows after the export's last.
Release 0.8.0 [has such a row](loading-what-links-cannot-tell.md).

Tags are plain changes in the export's last window, since the store has no times for them. The deny-list comes last, because it may name accounts whose earlier links still count.

## Checks

Sixteen million links took 10.5 and 9.8 s on eight cores, or 1.5 million a second against a goal of one. That includes the search for accounts without a link, which reads the store a second time.

On four nodes with one-second windows and live traffic, a node was killed 2.5 s after the command began. All 739,584 links had the first and last times that pandas worked out from what was sent, and a new cluster got the same labels.
The command only had to reconnect, so that run did not repeat a file.

`ExportIT` still passed when I switched the restoring of last times off, although it exports an earlier window. I take it that its cluster had not merged those runs yet. The property test of sets now reads that view too, and all its seeds fail without it.
