# One fresh link ended a client's replay

**Found by** a tester of Kafka and restores (a model), with `python-replay-ends-after-one-fresh-link.py`. For Java it was a known issue.

**How it showed.** A program forwarded one live link to a restored cluster, took 8 s to fetch its old ones, and all 50 of those were late.

**Cause.** Both clients took 5 s with only links of the present for the end of the replay. That was meant for services that are restarted unchanged.

**Fix.** The guess is gone. A writer has caught up when its program says so, when it is closed, or when an admin ends it. Java has `caughtUp()` for that. A writer that is behind warns once when it sends links of the present.
Python also has Java's rule that an admin's end is ignored while old links are being sent.

**Tests.** The timelines with `replaying`; `ReplayProgressTest`. The two tests that demanded the guess were replaced.

**Cost.** A program that relied on the 5 s keeps a restored cluster from going live, until it calls `caughtUp()` or an admin runs `windlass replay --end NAME`.
