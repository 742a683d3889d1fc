# How a backup knows how far a topic was read

**Problem.** After a restore, only lateness kept out the records that the backup had. A tester lost 100 of 100 restamped links that way, and had an old change of a tag undo a later one.
The cluster chooses the window of such records, so only the moment of their verdict tells whether a backup has them. And a backup may be of any kept window, long after that moment.

None of the options was built but the last, so there are no numbers for the others.

| Option | Against |
|---|---|
| Copy all keys that last | They hold the present, not the backup's window. `windlass ingest` leaves millions. |
| The source writes windows and offsets to a topic | It can crash between a verdict and that write, and the cluster that knew is lost. |
| Search the input journals for later batches | They expire with `--keep-links`, and thinning drops their keys. |
| The engine keeps each key's history | 32 keys for each partition and window, and a new stored record. |
| **Milestones, in keys that the source writes** | The server must know how the source names its keys. |

**Choice.** When a batch's verdict names a later window than the last, the source stores the place before that batch, with the window as its turn, before it sends the next batch.
A backup takes the first milestone past its window. If there is none it takes the latest bookmark, or the one before if the latest was judged after the window, since that one may still lack its milestone.
A source that rejects late links sets none of these. The engine did not change.

The places go into the description, so a backup over HTTP has them too. A restore stores them with the voters, because keys cannot be written until it has ended, and sources could start by then.

**A wrong guess.** I took a partition's windows to rise from turn to turn. But its turns go to different nodes, and one that has not heard of a close restamps into the earlier window.
The records that a backup has would be any number of ranges, which no memo has room for. So the source itself gives late links the time of its last milestone, and one place is enough.

**What is not known is said.** A group of 0.5.0, and a batch that a successor cannot repeat, get a milestone without a place for all windows up to the present. A source that finds that in a backup stops.

**A second ring.** I first left out the first link with a time past the window, since `--to-earliest` is always early enough. A tester then lost 300 links to retention without a word.
So a second ring of 4,096 keys has the place before each batch that reached a later window. It only decides whether a source stops.

**Cost.** Two more calls for each partition and window, and two again if that has restamped links or changes, with a key for each. A backup reads 15 to 130 keys for each partition.
