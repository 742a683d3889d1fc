# A record and its letter must count once between them

**Problem.** A replay judges a record anew. If the first cluster had rejected it, and its letter was tried again, [both counted](../../bugs/kafka/retried-letter-counts-twice-in-a-replay.md).

| Option | Against it |
|---|---|
| Read the topic of letters, and reject the same records again | The most faithful, and it would also keep late and denied links out. But a repeated batch must have the same body, so the list has to be stored in the cluster. A hub that is 1% of the brief's traffic gives 345 million entries a day. And a restore is also how one gets links in that were rejected by mistake. |
| At a letter, wait for its record's verdict here | The record may be in another partition. That one is held back when it is far ahead of the letter's, so they can deadlock, and a replay has no `--max-hold`. |
| Use that verdict only if it is known already | A successor that repeats the batch may know more, and then sends another body. |
| **The record stands for both** | Chosen. Whether the replay sends the record follows from the backup alone. |

The letter becomes `invalid`, and is not passed over in silence. So an operator who tries an old letter again learns why it added nothing.
A corrected letter is another link and must count, hence the checksum. A letter of this cluster must count too, hence its id.

**What is left.** If a restored cluster is backed up between a record and its letter, and that backup is restored, the record is in the backup and the letter counts again.
