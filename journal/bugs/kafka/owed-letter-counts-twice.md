# An `unconfirmed` letter that was written late counted twice

**Found by** the tester of Kafka and the replay in 0.7.0, which was a model.

**How it showed.** The topic of the letters was down, and the source was restarted. The letter then had no `windlass-counted`, and did not say whether its link was removed. Trying it again counted the record's other link twice.

**Cause.** The cluster stores only a letter's reason, and of the letters that are written from that, only `partial` ones got `?`.

**Fix.** It now stores a finer cause: all links removed, all count, or mixed. Only the first can be tried again, and each has its own detail. A letter for a record that the backup has gets `?` too.

**Test.** `RestoredRetractionsTest.aLetterThatIsWrittenAgain…`.

**Cost.** Format 8 of a group's progress and commits.
