# Refusing connections and rates

Every limit in the manual was tried on a running node. Those on bodies, ids, pages and lists were refused within 0.2 s, and
100,001 invalid links in 1.1 s. Two were not refused at all.

**Connections.** Jetty's `NetworkConnectionLimit` stops accepting at its limit. The kernel still completes the handshake, so
with 10,000 idle connections the next client sent its request and heard nothing for the 8 s that it waited. Closing a
further connection at once would be quick, but names no cause. So up to 1,000 more are accepted, answered with a 503 and
closed, and one of those that sends nothing is closed after a second. Only past those does the node stop accepting.

**Rate.** Lanes bounded the calls at a time, and nothing bounded quick calls in a row: 6,000 in 1.1 s on one connection were
all served. A limit for each client was not built, since behind a load balancer all have one address, and a loopback cluster
has no tokens. A lane now takes 100 calls a second for each of its places. One rule gives the costly kinds, which have few
places, the low rates, and leaves batches and reads at 51,200 a second on each node.
