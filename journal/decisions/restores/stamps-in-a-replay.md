# Which time did the first cluster give to a late link?

**Problem.** A restamped link's time is the first open window at the moment when it was read. A replay reads it at another moment, and [retractions and caps made the difference last](../../bugs/kafka/replay-restamps-to-other-times.md).

## Before the backup it can be known

A source already stores a milestone whenever the stamp rises. Between two milestones, exactly the links that are earlier than the stamp get it. So the milestones give every link's time, but a backup kept only eight of them, as bounds. It now keeps up to 6,000 for a partition.

| How to apply them | Result |
|---|---|
| Change the link's time in the parser | The restored cluster would store no milestone, so its own backups would lose such links. The ceilings for `future` links would also have hit them. |
| **Cut the batch, and store a milestone first** | Chosen. The guess for corrections already worked so. Reading ahead uses the stamp too, so that its window stays open. |

The same holds for rejections. The replay had let in links that the first cluster had rejected as late, since their windows were open again. A source stores the offsets of all rejected records for its letters, so the backup now takes those after its window too.
Both lists go by offsets, so they count only if the last record that was read is still in the log.

## After the backup it cannot

Take one backup and one log. In the first history, a record with a time before `until` is read at once, while another writer holds the windows, and its link is removed. In the second, the source is down until they have closed, and the link is restamped and stays.
The restored cluster sees the same in both, whatever the record's timestamp. So 0.7.0's two bounds by timestamp were both wrong.

It could be known if sources wrote their milestones to Kafka. That needs another topic and its permissions, and a crash between the verdict and that write would still leave the last batch unknown. I did not build it.

So these links are reported. Strictly, any record may have been restamped, and with caps that would be a letter for nearly every one. The line is drawn so:

- A retraction from the backup matches few links that were read after it, so all of those get letters.
- For caps, and for retractions that are made again, only a record that shows signs of lateness does. The range of a bad feed would otherwise give a letter to each of its links, with the advice to send it again.

That missed punctual links which the first cluster restamped because it had given the group up. Those now get [one letter for each batch](../../bugs/kafka/punctual-link-restamped-before-a-restore.md).

## Checked

Two runs on a real node and broker, one with each `--late`, sent 4,800 random links into two partitions, a tenth of them up to 12 s late. They had a cap, five retractions, a denial, its removal and letters that were tried again.
The first window was backed up at the end. In the replay, all 65 and 63 windows had the first cluster's links and rings, and each retraction took effect in the same window.
