# An audit log for every payment

**Problem.** A node that scores 1,250 payments a second filled its 1 GiB of read log in six hours, and then refused lookups. Each line also cost a `stat` and a `write`.

Four random ids of ten digits hold 17 bytes, so no format fits 108 million lookups a day into 1 GiB. On 20,000 generated lines, with zlib:

| Bytes for a lookup of four ids | Integers | UUIDs |
|---|---:|---:|
| Times in nanoseconds, level 1, as before | 39 | 108 |
| Times in milliseconds, level 1 | 35 | 104 |
| The same at level 6, for three times the processor time | 31 | 96 |

| Option | Verdict |
|---|---|
| Fold a second's lookups into one line | About 23 bytes by my estimate, and every program that reads the log would break. |
| Only count reads once the log is full | Whoever fills it can then read without a trace of what. |
| **Let the last day's reads take a tenth of the disk** | Chosen. A day is 3.8 GB, or 11 with UUIDs. Older lines still give way at 1 GiB, so a quiet cluster uses no more than before. |

Replies that have gathered now share one write, and all are refused if it fails. A node at 20,000 lookups a second needs a disk of 600 GB, or its files shipped.

One node of a secured cluster without links answered 847,420 lookups of four ids over TLS in 40 s, from `wrk`. Its log had 847,430 lines, at 33 bytes each once
compressed. The client does not count calls that are under way at its end. No cluster was run for a day.
