# A stream went on with a new watchlist of the same name

**Found by** the tester of clients and connectors (a model), from the code.

**How it showed.** A list was deleted and made again between two steps of a stream. The stream did not break, and told of the new list's accounts. The Java client's feed would have gone on after a break too, since it reconnects.

**Cause.** A list had no identity but its name.

**Fix.** The index keeps a number with each list that comes from its first ledger. A stream checks it at each step, and names it in the header `Windlass-Watchlist`. A comment in the first block came first, and broke tests that read the stream line by line, as users' programs may. The feed compares that when it reconnects, and throws a 404.

**Tests.** `RemadeWatchlistTest` and `ResumedFeedTest`.

**Cost.** One more read of the index for each stream and window with input. A node of 0.3.0 that changes any list drops the numbers, so during an upgrade a stream may break once, and a list that such a node makes again goes unnoticed.
