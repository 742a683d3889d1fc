# The upgrade to 0.7.0 made a right `formed_window` wrong

**Found by** a tester, which was a model.

**How it showed.** Release 0.6.0 dated 15 rings from window 0. After the upgrade, the same published window dated them from window 6, in which their first account had been retracted and linked again.

**Cause.** 0.7.0 dates such a ring by its root's node. 0.6.0 gave the same date to the node of an account that came back within one window as to one that had really been away.

**Fix.** A node's date counts only if a return is recorded for that window, which 0.6.0 never did. Otherwise the field is null. That also mends the wrong dates that [were left in old windows](formed-window-of-a-returning-account.md). The true date cannot be told from what is stored.

**Test.** `UpgradedHistoryTest`.

**Cost.** One read of the disk for the history of a ring whose root has moved or returned.
