# Exact busiest accounts in little memory

**Problem.** A window of 24 million links has 48 million ends. One table of counts could take gigabytes with text ids, on a node that
is also running the loop.

| Option | Why not, or why |
|---|---|
| Count in the loop | Every window would pay for a question that is seldom asked, and `prepare` has dropped the repeats by then. |
| Misra-Gries, then an exact second pass | Exact only for accounts above a share of the window. The 100th busiest need not be. |
| Counts by hash bucket, then exact passes over the heaviest buckets | Two passes on skewed traffic, but dozens on flat traffic. |
| Deal the ends by hash into groups in scratch files, and count one group at a time | Chosen: one pass over the links, and exact for any traffic. |

Only the last was built. A group has about 262,000 ends and a buffer of 32 KiB, so 24 million links take 184 groups, 6 MB of
buffers and one table of at most a few tens of megabytes. A hub makes its group's file long but adds one row to the table. The hash is
salted for each count, so a sender cannot aim ids at one group.
