# TLS between nodes

## The problem

A node has six internal ports in four protocols, two of them other people's. Whoever reaches ZooKeeper's can rewrite the
commit record and the tokens, so tokens on HTTP alone would protect nothing.

## One rule: a certificate from the cluster's authority makes a node

Tying each certificate to a node id was considered and dropped. Every node may write all metadata, so it would stop
nothing, and checking a caller's name costs ZooKeeper a reverse look-up. The price is that the authority must be the cluster's
own, and that a stolen key means new credentials for all. Each host still has its own key, because the same certificate
serves HTTPS under its name.

Certificates are made with Bouncy Castle, 200 in 4 s, and read with ZooKeeper's PEM loader, so that a file which passes the
check at start is one that ZooKeeper can read too.

## What the libraries needed

All of this came from their source (ZooKeeper 3.9.5, BookKeeper's 4.18 branch), before the first run.

- BookKeeper upgrades a plain connection, and serves one that never asks. Its stock guard wants a role in the certificate's
  OU field. Ours asks only whether the handshake left a peer certificate. Its client also sets TLS up again for each bookie,
  so a small factory shares the node's one context.
- ZooKeeper speaks TLS to clients only on its Netty transports, and is set up through system properties. Unless it is told
  its provider, it reads the key files for each connection. It is also told to drop connections before the handshake while
  it has no quorum, and to close sockets on another thread. Neither of those two was measured.
- The first secured cluster started and published at once. Its one fault was an error in the log for each connection dropped
  during the election, so those two loggers are off.

A test that a port "refuses" proves little if the request was nonsense anyway. `InternalPorts` sends each port one valid
first request four ways, and the fourth, with the cluster's certificate, must be served. The JDK will not even offer a
certificate from an authority that the server has not named, so the test has a key manager that insists.

## Cost

The machine was shared and overloaded, so processor time is the only figure worth much. `bench manual`, in turn:

| Load average at the start | Secured | Nodes' processor time for a window | Median lag |
|---|---|---|---|
| 24 | no | 11.5 s | 2.5 s |
| 106 | yes | 16.9 s | 5.4 s |
| 189 | no | 13.1 s | 3.5 s |
| 162 | yes | 15.4 s | 3.0 s |
| 121 | no | 9.7 s | 1.6 s |
| 405 | yes | 13.6 s | 2.0 s |

That is about a third more. I suspected direct buffers. Two JDK engines in one thread, both ends counted, said no: 0.67 s/GB
from direct buffers and 0.57 from the heap once warm. But they are slow until compiled, at 10 to 21 s/GB for the first 16 MB
and 1.2 to 2.6 s/GB up to 256 MB. Handshakes warm slowly too: 134 ms for the first, 11 ms up to the 100th, 6 ms up to the
600th, 4 ms after. BoringSSL through Netty is the next thing to try. It was not tried.

`check local mixed --secure`, 12 faults in three minutes, found no violation.

## BookKeeper's client sent entries in plain text

Fault runs logged `NullPointerException`s from `PerChannelBookieClient`, and one had a long wait after a kill of all nodes. The guess
was that calls queued behind a handshake were never failed. Its source showed something else. It has one state for all its connections to a
bookie. A dropped connection's late close resets that state, so two attempts can overlap, and the second takes the first's
`START_TLS` for a finished handshake. It sets `CONNECTED`, throws, and later calls go out unencrypted.

`BookieTlsTest` drops the connection to a stalled bookie 200 times while calls keep coming. Every call did fail, so the guess was wrong.
But 81 connections carried entries in plain text, and 15 when the bookie stalled only after agreeing to TLS.

TLS from the first byte would have changed the bookie too, whose pipeline we cannot reach. So the client is now told nothing of TLS, and
runs on an I/O thread that puts `TlsUpgrade` on each connection. That has the state of one connection only. The test finds no plain text and no exception.

A secured cluster still recovers more slowly. `check local brief --rate 10000`, five nodes and the checker on eight cores, where the worst figures follow the kill of all nodes:

| | Worst verdict | Worst lag |
|---|---|---|
| Plain, seeds 1 and 2 | 16 s, 17 s | 21 s, 23 s |
| Secured, seeds 1 and 2 | 26 s, 29 s | 32 s, 35 s |
| Secured with `TlsUpgrade`, seeds 1 and 3 | 29 s, 22 s | 34 s, 29 s |
| Plain, seed 3 | 15 s | 22 s |

Builds shared those cores during the first two rows. No secured run there logged BookKeeper's exceptions. The difference is spread over the start: with seed 1
the voters had a leader after 11.6 s against 4.8 s, and the first epoch began 8.9 s later against 6.6 s. That looks like the cold
cryptography above, in five JVMs at once. It was not profiled.

## Open

Nothing was run on more than five nodes. After an election every node opens its sessions again, and tries another voter
every 100 ms. With 200 nodes and one-core voters, the handshakes may queue for longer than that and so multiply.
