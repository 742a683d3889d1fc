# A second upgrade revived old settings

**Found by** the tester of the stored settings, before their release.

**How it showed.** A cluster was upgraded, taken back to 0.5.0, run there without `--expire`, and upgraded again. The old expiry returned, and removed all 100 links. After a trial on one node, an old `--keep` or `--link-store off` returned likewise.

**Cause.** The record of settings was trusted whenever it existed, but 0.5.0 neither reads nor changes it. And the directory's format had not been raised, so nothing kept that release out.

**Fix.** The directory has format 7, so a whole cluster cannot go back. That alone would not do, since one node may go back on an emptied directory. Nothing has been agreed by all nodes then, so the record holds only what was read from
the records of 0.5.0. Each start now reads those again, and carries any change over.

**Test.** `NodeSettingsTest.whatRelease050ChangesAfterATrialOnOneNodeCountsAtTheUpgrade`.
