# A frame gives what its file gives

**The problem.** The file reader has gathered many guards against wrong rings. `send_frame` had none of them, and a tester (a model) joined 20 strangers with each of two plain frames.

| Option | Result |
|---|---|
| Send the other columns and the prefixes to the cluster, and check there | Not built. It would ship whole tables, end the binary form, and judge each batch alone, when the checks of kinds need the whole frame. |
| Write the frame as Parquet, and run `windlass ingest` | Not built. The package would need a JVM. |
| Port the checks, and hold both to one table of cases (kept) | About 400 lines, most of them patterns. |

`files/src/test/resources/table-cases.txt` is read as a file of links, as a file of tags, and as frames of two kinds of types, which go to a real cluster.

## Where a frame differs

- **It stops where a file works the times out.** A file takes Unix seconds and `20240301` by their look, and prints what it decided. A library has nobody to tell, so it asks for `time_unit`. The table marks these cases with "asks".
- **Placeholders stay with the cluster, unless a prefix hides them.** A cluster with `--allow-id NA` took that id from 0.7.0's frames, and still does. So hashes of missing values need no port: the cluster sees them behind any prefix.
- **One stray unit stops a frame.** A file refuses only that row, if under 1% of its first rows are strays. I built that too, and took it out: `tag` and `lookup_frame` have no rejected rows, and a missing time stops a frame already.
- **There is no `--op none` or `--missing-id`.** A program can drop a column or replace a value. Only `allow_ids` was needed.
- **Two checks of kinds are looser.** Integers that are held as text overlap only if two are equal. And two columns that each repeat one word count as types only if they are named as types or places.

## Speed

Pyarrow compiles a pattern at each call, and the one for reformatted numbers has classes of Unicode. A frame of 20 rows went from 0.4 to 7.3 ms. With a simple pattern in front, which clears most ids, it takes 1.6 ms.
