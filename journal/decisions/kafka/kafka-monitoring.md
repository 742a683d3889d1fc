# Seeing what a Kafka source is doing

**Problem.** A producer renamed a field, 30,000 records became dead letters, and no metric moved, because an invalid record never reaches a
node. And while the cluster was full, the source logged "No answer from the cluster" 973 times.

## Where the metrics are served

| Option | Verdict |
|---|---|
| The source reports to the cluster, and nodes serve the figures | Needs no port, but goes blind just when the source cannot reach the cluster, and teaches the cluster about Kafka. |
| Leave it to a lag exporter for Kafka | It knows nothing of dead letters or causes. |
| A port on the source | Chosen. It has no default, since several sources can share a machine. |

So that something fires even where sources are not scraped, one rule needs only the nodes: the cluster is ready, and has accepted no link.

## Lag

A scrape asks Kafka for the offsets itself. The source's loop also knows them, but it stands still during an outage of the cluster, which is when lag grows.

A threshold in records suits no two topics. Lag in seconds from the bookmark's time is wrong for a quiet partition, whose one new record would
look hours old. The rule instead subtracts the committed offset from the end offset of a minute ago, which counts the records that have waited
that long and needs no state in the source.

## Logging once

The source notes every failure, and logs a cause only if the outage has not had it. Causes are compared without their digits, since a full
cluster's message changes with each percent. A batch counts as failing from its first failure to its success, also while it is being tried again.
Otherwise the outage would seem to end between attempts, which are 15 s apart.

With a real node and broker, the renamed field gave one warning, which named the field. Killing the broker for 80 s gave two warnings and one line at the end.
