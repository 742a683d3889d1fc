# A reader that resumed a stream across a restore was not told

**Found by** the tester of clients and connectors (a model), from the code.

**How it showed.** A restored cluster makes the windows after the backup's again, perhaps with other links. A reader that had seen them resumed after them, and missed their events.

**Cause.** An event's id is only a window, and the interface fixes that.

**Fix.** Both streams take `Windlass-Cluster`, and answer 412 from another cluster. A watchlist's stream names its cluster in a header, and the Java client's feed throws a 412 when that changes.

**Tests.** `ResumedFeedTest` and `SameClusterTest.aReaderThatNamesAnotherCluster…`.

**Cost.** A feed that 0.3.0 carried across a restore now ends, and its program must start another.

**A browser's `EventSource`** sends back only an id, and was still not told in 0.4.0.

| Option | Verdict |
|---|---|
| The cluster in every id | Breaks each program that takes an id for a window, and readers of 0.4.0 hold plain ids anyway. |
| A 412 | An `EventSource` gives up for good, and its program never sees why. |
| A redirect to a URL with the cluster, or a cookie | The standard does not make a reconnect keep the new URL, and tabs share a cookie. |
| Doubt plain ids only up to the time of the restore | Wrong when the original runs on until the address is moved. |
| **A `gap` for any plain id past the backup's window, and a stamp after each event** | Chosen. Events keep their ids. Only restored clusters change, and only for readers that ask for `text/event-stream`. |

The usual case is a reader that returns before the restore has begun, since it retries every few seconds. So the stream decides at the first published window, and not when it connects.

**Cost.** A program that resumes with a bare number on a restored cluster gets a needless gap each time, until it sends `Windlass-Cluster` too.

**A new cluster that is loaded from files** is not a restored one, and at first took a plain id as given. Yet loading one is how an upgraded cluster's owner gets retraction.

| Option | Verdict |
|---|---|
| A `gap` for an id that is ahead of the latest window | Kept, but not enough. A laptop that sleeps through the load comes back behind it. |
| Stamps on every cluster for all who ask for `text/event-stream` | Breaks each program that sends that header and takes every id for a number. |
| **Stamps on every cluster for those who also send `Cache-Control: no-cache`,** as an `EventSource` does | Chosen. A plain id from such a reader is doubted, which costs one needless gap after the upgrade. |

Trying to break the first fix found two more faults. A stamp at or before the backup's window was believed, although it could be from a sibling that was restored from an earlier backup. And a watchlist's
stream began with a plain id, which wiped out the reader's stamp.

**A program that sends a bare number** was still believed by a cluster that was not restored, in 0.6.0. Its request equals a rightful reader's, so every rule that spares the one fails the other.

| Option | Verdict |
|---|---|
| Believe a number that this cluster has sent to somebody | One new reader of the new cluster makes all old ones believed. It also needs state that all nodes share. |
| Believe a number whose window this cluster published on time | Wrong when two clusters run side by side until the address is moved. |
| **A `gap` for every reader that does not name its cluster** | Chosen. It is one rule in place of three. |

**Cost.** Such a program now gets a needless gap at each reconnection, until it sends `Windlass-Cluster`. The events after the gap are the same. The project's checker was one of those programs.
The Java client's stored `position()` is a bare number too, so a feed now has a `bookmark()` with the cluster in it. `ResumedStreamsTest` has all of these.
