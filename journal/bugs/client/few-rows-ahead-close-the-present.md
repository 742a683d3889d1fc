# A small file that lay ahead closed the present, even with `--keep-open`

**Found by** the tester of the fixes to closing (a model).

**How it showed.** Twenty rows from a clock that was three minutes fast were sent with `--keep-open`. The watermark followed them, and `go-live` refused.

**Cause.** A file with most of its rows ahead was taken for a replay, and a replay moves the watermark to make room.

**Fix.** A small file needs no room. With `--keep-open`, up to 10,000 rows ahead are accepted as before, but close nothing. If the present is closed already, a replay is under way, and they do.
Without `--keep-open` the user has said that nothing follows, and asks for the last window to be published, so that is unchanged.

**Test.** `FarTimesIT.aFewRowsThatLieAheadWaitForTheirTimeIfMoreFollows`.

**Cost.** The windows of such a file are published only with the next file or watermark.
