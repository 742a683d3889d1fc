# One key could serve links, a change of tags and a retraction

**Seen.** The same key with another body must be a 422. But a key that had been used for links got a 200 for a change of tags, and a 202 for a retraction.

**Cause.** Each kind kept its verdicts under keys of its own. So all three took effect and nothing was lost, but a client's mistake went unreported.

**Fix.** A change first sends an empty batch under the client's key, with its own fingerprint. That costs it one more synced write, and links nothing. If it fails between the two,
its retry finds the same fingerprint and goes on.

Keys with turns stay apart. A Kafka source that loses a turn reads the winner's memo and goes on from there, so a source of links that shared a key with one of tags would skip records.

The metric of a window's links had counted changes too, and now asks the job, as the window's description does.
