# A pipeline lost replies once its client had stopped sending

**Found by** the tester of libraries (a model).

**How it showed.** A client sent 100,000 commands and shut its sending side, as `nc -N` does. It got about half of the replies, and then a clean end.

**Cause.** By the tester's reading of Netty 4.2.21, its epoll transport removes a socket that has no event left to watch, but still counts it as added. The next wait for room to write then fails, and closes the channel.

**Fix.** The port uses Netty's NIO transport. Keeping epoll and never turning reads off would have given up the limit on a connection's backlog.

The tester also saw that this port took ciphers that the HTTP port refuses. Both now get their TLS from `ServerTls`. That has no test of its own.

**Test.** `RespServerTest.aLargePipelineWhoseSenderHasFinished…`, which failed before.

**Cost.** NIO beside epoll has not been timed.
