# After a restore, a group under another name applied old tags again and lost restamped links

**Found by** the tester of clients and connectors (a model), with real brokers.

**How it showed.** The manual said that each cluster needs its own `--group`, so the restored cluster got a new one. An account that had been cleared before the backup was fraud again, and a link that had been restamped after it got a letter as `late`. No source stopped or warned.

**Cause.** A backup's places are stored under a hash of the topic's id and the group's name. Under another name the topic passed for unread.

**Fix.** For each topic, a backup also names a group that has places there, one for links and one for tags. A group that the backup does not know stops at such a topic if it has `--tag`, `--late restamp` or `--from latest`, and names the other group.
Other links go by their times, and need no place.

The same mistake was in the restore of a backup with no places: a source with `--late restamp` stopped only if a tool had set its offsets, and a new name has none. It now stops if the partition has records.

**What was rejected.** Taking the other group's places without asking. Two groups may read other fields or another tag from one topic, and the new one would then skip its history.
The backup's list of awaited groups would have needed no new entry, but has no group of tags, and none whose writer had lapsed.

**Cost.** After a restore, a truly new group with one of those options needs `--from offsets` once, if another group had read its topic for the same purpose, links or tags. A backup has one or two more entries for each topic.

**Test.** `RenamedGroupTest`.
