# stale-list-change

**Found by** the tester of clients and Kafka (a model), at `03dcd21`.

**How it showed.** Commands met a paused node, timed out and succeeded on another. Later commands reversed them. When the node woke, it carried out the
abandoned requests: a watched account was dropped, a new list was deleted, and a denied account's link was accepted. `cancel` and `resume` did the same.

**Cause.** Every call was "safe to repeat", which is true only while nothing else happens in between. Only batches had keys.

**Fix.** Every change is a write on condition of a version, so one rule serves for all (`Requester`): read the version, *then* make sure that the client
is still waiting, and then write. If the check passes, the client's retry and all its later calls come after the read. Either they change the version and the
stale write fails, or the retry found nothing to change, and then neither does the stale copy. It does not matter where a node stops.

| Call | The version |
|---|---|
| Watchlists and their owners, the deny-list, a restore's lists, tokens, steps of nodes | That of the value in the metadata |
| Holds, `cancel` and `resume` | The last directive that the node has heard. The coordinator refuses an order if its subject has changed since (`OvertakenOrders`). This also stops an order that was delayed between two nodes. |
| A node's restart | None. The check comes just before the node is told, and a restart undoes nothing. |
| The watermark, `go-live`, a restore's pages | None is needed, since they only go one way. |

A client counts as gone in three cases:

1. A later attempt at the same change has begun. The Java client, and so every command, sends `Windlass-Attempt: ID/N`, and raises N after each attempt that no
   node has answered. An attempt above 1 notes itself in the metadata before it does anything. The last 2,000 such changes are remembered.
2. Its connection has closed. Jetty does not read while a request is handled, so `Presence` does.
3. It sent no such header, and the process has stood still for 2 s or more since the request may have arrived.

**What cannot be seen.**

- A request without the header that the network or a proxy holds back, together with its close, while the node runs. It looks like a new one.
- The same for a client with the header that gives up for good. It was told that the outcome is unknown.
- A machine that is suspended so that its monotonic clock stops, if the connection stays open and there is no header.
- A *retry* repeats a change that its first attempt had made, and so can reverse another client's change in between. Both calls were under way then.

**What we thought of and dropped.** Storing a key with each value, as batches do, needs a new format for five records and a reply for "done already".
Reusing `Idempotency-Key` would break programs that send one constant key with calls that used to ignore it. Checking the connection once, as the request
is read, passes the script, but not a pause between that check and the write.

**Cost.** A change with the header costs one more read of the metadata, and one more write if it is a retry. A client that closes its sending side before the reply, as
`nc -N` does, gets a 503 for changes. So does a change without the header in the first second after a pause.

**Tests.** `PausedNodeChangesIT`, `GivenUpChangesTest`, `PrecedenceTest`, `PausesTest`, and `WindlassClientTest` for the header.
