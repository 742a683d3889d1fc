# Metrics that stay cheap, and a description that stays true

## Who reports the cluster

The cluster's state comes from the coordinator, and lists every node. If each of 1,000 nodes asked at each scrape, the
coordinator would send a million entries each time. If only the coordinator reported, there would be no report when it is
most needed. So the five voters report, and alerts take their `max()`. The other nodes' scrapes involve no other node. This
is reasoning: nothing larger than five nodes was scraped.

On the demo's three nodes, a voter's scrape had 222 series in 20 KB, and took 63, 17 and 22 ms. With a real Prometheus on
five nodes, killing one made the rules on copies and nodes pending within 12 s. Killing two more did the same for the rule on
ingest, and a scrape still answered in 7 ms.

The latest window's lag has two blind spots, so it has two companions. Short windows pass between scrapes, hence the worst
of the last minute. And it stands still while nothing is published, hence how overdue the next window is.

Skew is each node's time in its own turns, counted where the loop hands work to its threads. Prometheus compares the nodes, so
nothing was added to a barrier or a report.

## The OpenAPI file

It is written by hand, because several replies are streamed field by field and have no type to generate from. Its test takes
the file's own examples as the requests, in order, so a new route needs no new test code. The published schemas are open, so
that clients survive new fields. The test closes them, and refuses empty arrays, which would hide their items' fields.
