# Setting aside the machines that are slow to wake

## The problem

A barrier waits for its slowest node. With four of twelve nodes stopped for 40% of the time, 30 ms at once, 70% of a pass was that wait, and those four caused 95% of it.
The cluster gave no verdict: `Paces` compares the time for a row of messages, and the quarantine needs delays of over 50 ms.

## What was built

Each node times how late a short sleep ends. Up to a third of the machines, those that wake far later than a typical one, hand all their partitions over.
At 200,000 links a second that took the p99 from an acknowledgement until a lookup shows the link from 1.97 to 1.08 s, in one run each.
