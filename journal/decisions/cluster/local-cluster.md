# The launcher and the local cluster

## When is a build stale?

Tests start clusters through `./windlass` while Maven is still running, so the launcher must accept Maven's own build. A
stamp file that only the launcher writes would not do that. It compares the sources with the module's jar instead. For
that the jar has to be the last thing written, and be written every time: libraries are copied before it, and
`maven.jar.forceCreation` is on. The jars in `lib/` tell the launcher which other modules count, so it keeps no list.

## JVM flags are written once

A node on a real machine gets its flags from the launcher. `cluster` reads its own JVM's flags and hands them on, behind
a heap size and a core count for each node. The JVM derives its collector and compiler threads from the core count, and
a user's `WINDLASS_JAVA_OPTS` come later and win. G1 is named because the JVM picks the serial collector on one core. No
other collector was measured.

## Stopping

Nodes are crash-only, so the supervisor sends SIGKILL, which also ends a paused process. But tools restart nodes with the
command in `cluster.json`, and those are not the supervisor's children. A stored pid is not safe to kill either, because
the system reuses pids. So each node locks its pid file, and the supervisor kills the pid only while the lock is held.
The same step clears away the nodes of a supervisor that was itself killed.

Logs and pid files lie outside a node's data directory, since wiping that is one of the faults under test.

## Fixed settings

A file in each node's directory cannot catch the worst case, a node with a new disk and the wrong window length. The
first settings are therefore stored in the cluster's metadata, and each node compares its own before it starts the
engine. `cluster` keeps a copy as well, to fill in options that are left out and to refuse before it starts anything.
