# watch-after-raising-keep

**Found by** the tester of the engine's answers (a model), at `03dcd21`.

**How it showed.** After `--keep` went from 10 to 1,000, a watchlist's reader that came back from window 0 got the events of windows 128 to 138 and
no `gap`, although its ring had grown in every window. With 300 windows the stream sent nothing, and broke after 15 s at every try.

**Cause.** The stream decided on a gap by the present setting. The search for the next window with input started at the first page of history that
still existed, and so passed over the deleted ones without a word. Where that window's state was gone too, the 410 was taken for an outage.

**Fix.** The [stored record of what has expired](links-empty-after-raising-keep-links.md). The search also returns the record by which it skipped, and
the node takes that in before it decides on a gap. Reading the node's own copy after the search, as the old code did with the latest window, would leave a
moment in which the coordinator has moved on and the node has not heard.

**Test.** `ChangedSettingsIT.whatHasExpiredStaysExpiredWhenMoreIsToBeKept`.
