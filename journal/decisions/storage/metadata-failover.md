# Metadata failover

Every publication is a metadata write, so any time without writes adds to the worst publish lag. With ZooKeeper's own client
and a short tick, a paused leader had been measured at 3.2 to 4.6 s.

## Sessions that are thrown away

ZooKeeper's client sleeps for up to a second before each reconnection, and leaves a silent server only after two thirds of
the session's time-out. We keep nothing in a session, so each one is tied to one voter and dropped at the first trouble. New
ones are tried on a further voter every 100 ms, and the first to answer wins. A killed leader then cost 0.5 to 0.7 s and a
paused one about 2.0 s, of which 1.5 s is the silence that followers allow. I allowed 1.5 s, not 1 s, for garbage collection
on one-core machines, and did not measure that choice.

I expected the watcher to report a refused connection. The source shows that it is told nothing, since a new client is
already "disconnected", so each new session sends a request to find out.

A read follows a write that changes nothing, in the same session. ZooKeeper's `sync()` is cheaper, but a deposed leader
answers it without asking a quorum.

## A slow leader is worse than a dead one

Kills and pauses all looked fine, so I put a relay that delays or drops packets in front of the leader. The table gives the
longest time without writes on any other node. Each figure is one run. The machine was far busier during the first two
columns than the last, so small differences mean nothing.

| The leader | At first | Steps down after a slow 4 s period | Steps down on 2.5 s of slow time, and any former leader abstains |
|---|---|---|---|
| can send but not hear | 4.5 s | 4.2 s | 2.2 s |
| can hear but not send | 2.2 s | 2.3 s | 1.9 s |
| sends 500 ms late | 7.2 s, and writes took 1 s while it lasted | 3.4 s | 3.2 s |
| sends 1,100 ms late | 15.4 s | 11.7 s | 3.6 s |
| is paused for 1 s in every 1.1 s | 2.3 s, and writes took 1 s while it lasted | 3.0 s | 2.7 s |

ZooKeeper replaces only a silent leader, so a leader now times its own commits and gives way. That did not cure the deaf
leader or the one that was 1,100 ms late: neither logged that it gave way, so ZooKeeper had ended their terms itself. My
reading is that their votes still got out and won the next election, though I did not trace it. Making every former leader
sit out 1.5 s cured both.

If all voters are slow, elections only add to it, so a voter gives way at most once a minute.
