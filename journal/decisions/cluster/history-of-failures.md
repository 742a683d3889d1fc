# Telling whoever is on call what has failed

**Problem.** A trial with TLS, Kafka and text ids lost nothing through an upgrade, an outage and a full cluster, but nobody could have run it without writing their own alerts.
A kill logged 39 lines, none above `INFO`, and 32 of them were about single partitions. A restart in turn fired alerts and called healthy nodes lacking. A new cluster
reported a lag of 602 s. Nothing said which release a running node had.

## Where the history lives

| Option | Verdict |
|---|---|
| Only in the log | The coordinator moves, so the story of one failure is spread over several machines, and the console cannot show it. |
| Only in metrics | A node that systemd starts again is often back between two scrapes. A counter would also start again with each coordinator. |
| In the control record | Every commit and every renewal of the lease would carry it, and the write that ends a failover would wait for it. |
| In a record of its own, written in the background | Chosen. An entry takes about 80 bytes, and 50 are kept. No decision waits for it or reads it. |

The price is that a coordinator can fail between noticing a failure and storing it. Its successor then notices it again, with a less exact beginning. We met this at once
with a slow coordinator, which makes way before its write lands, so that the warning came twice. Now it does not note its own slowness, and leaves that to its successor.

A coordinator that is cut off sees all others fall silent. It blames nobody while it hears no majority, and the record holds a term so that it cannot write afterwards.

## Planned or not

A node is crash-only, and we wanted to keep that. So a planned stop is a crash that has been announced: on SIGTERM or `nodes restart` the node asks the coordinator to store
that, and then ends as before. SIGTERM took 0.32 to 0.37 s in all on five local nodes. If the announcement fails, the stop counts as a crash, which errs on the loud side.

The old rule for frequent recoveries counted epochs, which restarts raise as well. The rules now count entries of the history. Planned stops hold back the two alerts about missing copies and standbys, because a restart of 200 nodes
keeps those conditions true for longer than any sensible `for`. A node that does not return is still named after five minutes.

The 602 s came from the empty windows before a new cluster's start, which counted as due at their ends. They are now due when the cluster first closes them.

## The drill

Five local nodes with 10 s windows and a grace of 2 s read 200 links a second from Kafka. Prometheus 2.42 scraped them every 15 s, with the shipped rules.
We caused each fault once, and read only the alerts, `windlass status` and the logs.

| Fault | Alert | Status and log | Recovery, worst lag |
|---|---|---|---|
| SIGKILL | `WindlassNodeFailed`, `crash` | "Node 2 has crashed": one warning and one other line, where there had been 39 lines | 0.8 s, 3.2 s |
| The coordinator paused for 14 s | `WindlassNodeFailed`, `silence` | "Node 0 has fallen silent" | 2.8 s, 8.0 s |
| A node that runs an eighth of the time | `WindlassNodeSlow`, `processor` | "is far slower than the other nodes, because of its processor", about 7 s after it began | 5.6 s, 8.3 s |
| A producer renames a field | `WindlassKafkaManyDeadLetters` | "Record links/1/51700 is invalid ... src is missing" | |
| 20,000 links a second into 400 MB nodes | `WindlassFull`, `memory`, and two alerts for its effects | "Node 0 needs 52 MiB ... Raise --memory, or add nodes". We did, and writes resumed. | |

It showed two things that the simulated tests had not:

- "Fallen silent" leaves three causes with three cures: a pause, a machine that went off, and a network cut. They look alike while they last, but afterwards the node knows. It has
  a new process, or it has seen its own clock leap, or neither. The entry and the closing line now say which.
- The restarts that cured the full cluster pushed the shortage out of the five entries that `windlass status` prints. It now leaves out planned stops that are over.

Our first way to find a failure's worst lag looked at each window once, as it was published. That missed those between the beginning and the moment of noticing, and in the test of a slow coordinator the worst was among them.

## What a restart in turn still got wrong

Polling the status every 30 ms through `nodes restart`, on five local nodes under load, showed two faults that no test had seen.

- **Every timer of the leaving node stood still.** The handover ran on the JVM's one thread for delayed tasks, which also serves the engine's sleeps and time-outs, the
  handover's own limit among them. Messages still moved it along, so it usually ended. But a leaving coordinator stopped renewing its lease, and was deposed 1.5 to 5 s later, in five restarts of five.
  A thread dump showed it. The handover now has a thread of its own.
- **A sealed ledger counted as an outage of ingest.** A node that starts seals the open ledgers that it holds, and each writer finds out at its next append, which may be many seconds later.
  Replacing the ledger takes about 40 ms, but meanwhile its node was `recovering` and the cluster not `ready`, so a due window waited for retries again and again. With both faults, one window's lag was 9.8 s.
  A sealed ledger is now replaced as quietly as a full one. We left other failed appends as they were, since those may have kept a client waiting for seconds.

On 25 machines, a node that was back after 20 s was logged as "up again after 90.1 s", because a failure lasts until the node has checked its copies. The line now says so, and adds how long the node was away.

## Naming a release

The version alone cannot tell two builds apart, and a commit is not known outside a checkout. A checksum of Windlass's own jars is always there. Nodes send the name in their reports, and nothing depends on it.

The upgrade test first restarted coordinators until the one upgraded node had been elected, which is left to chance. It now upgrades all nodes but the coordinator and restarts that one, so that any successor is new.
Its second build differs in version and checksum only. Differences of the schemas are the business of `CompatibilityTest`.

## Sizing

The manual gave 80 bytes of memory for a text id and "twice the disk", from ids of 20 bytes. UUIDs and hashes then took 112 to 127 bytes, and two thirds more disk than that. Rows have become smaller since, so the figures below cannot be compared with those.

To tell the disk for links from the disk for accounts, we considered a second run with `--keep-links 1`, but deletions come late and in whole ledgers. Sending the same links again needs no deletion, and the result is
exact: 177, 273 and 441 bytes for ids of 20, 36 and 64, which is 57 + 6 L. Dividing memory by accounts gave 96 to 111 bytes for UUIDs, falling with each window, because 20 partitions take 34 MiB however little they
hold. So the benchmark reports the growth, which is 77.
