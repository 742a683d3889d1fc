# A cut export looked whole behind a proxy

**How it showed.** Behind a proxy that drops HTTP's chunks, a node was killed during `windlass labels`. It printed 2% of the rows and exited with 0.

**Cause.** The only proof of a whole reply was its last chunk, which belongs to one hop.

| Option | Verdict |
|---|---|
| A trailer, or `Content-Length` | Both are framing too, and the length is not known in advance. |
| A count of rows in a header | Known only for whole labels and for links. Not for parts, merges, stores or Parquet. |
| gzip, whose end has a checksum | Costs the export its speed, and a proxy may unpack it. |
| A last row for everybody | Breaks every reader of the CSV. |
| **A last line that the client names** | Chosen. It is random, so no id can imitate it, and one place in `Reply` serves every stream. |

The client does not wait for the node to confirm that it knows the header. A proxy that dropped it would then switch the check off in silence. So the client
cannot export from 0.4.0, and says so. A backup's pages have checksums, and need no mark.

**The same kind.** A watchlist in a backup had no checksum, so a cut one was saved. A JSON reply that was cut before its first byte was read as `{}`, which made
window 0 of any window. One that was cut later ended the call as "not from a Windlass node". All three are now asked for again.

**Tests.** `CutRepliesTest`, `EndMarkTest`.
