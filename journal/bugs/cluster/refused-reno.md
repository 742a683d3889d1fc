# No cluster formed where the kernel refused Reno

**Found by.** The review of the design (a model), with a preloaded library in the place of the kernel's setting.

**How it showed.** With BBR as the default and `TCP_CONGESTION` refused, three nodes were not ready after 70 s.

**Cause.** Reno was an option of Netty's bootstrap, which closes a channel whose option fails.

**Fix.** It is set on the new socket. A refusal leaves BBR, and is logged once. The other options need no privilege, and the kernel caps the size of a buffer without an error.

**Test.** `SocketsTest.aRefusedCongestionControlLeavesTheSocketOpen`.
