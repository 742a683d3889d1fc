# Time for background work

**Problem.** Repairs made windows late, although they are meant to use only spare time. With one-minute windows that was [up to 29 s](../../bugs/loop/background-work-held-closed-windows.md).
With one-second windows on slow hosts, a window's last pass had 10 to 19 supersteps where its links need 7.

**Outcome** (`ca519bb9`). Background work runs in passes over an open window, and a close ends its time.
