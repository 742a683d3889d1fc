# A jar that was overwritten under a running node mixed two builds

**Found by** a tester of the fixes (a model), by reading. The tester of users' jobs and reads (a model) then showed it on a real cluster.

**How it showed.** A test loaded a job, overwrote its jar in place as `cp` does, and used a class for the first time. It got the new jar's code under the old jar's hash, so the guard that
keeps two builds out of one loop saw nothing.

**Cause.** The class loader reads the file as classes are needed. The hash came from a second read, and left out the jars that the manifest's `Class-Path` names.

**Fix.** `JobJars` copies each jar, hashes the copy, opens it and deletes its name. The loader reads from those open files. A copy in the heap would not suit a large jar on a small node, and one with a name
would stay behind after each kill.

**Test.** `OverwrittenJarTest`. Both cases failed before.

**Cost.** Room for the jars in the temporary directory. A directory in a `Class-Path` is still read as it is.

The first form of the loader [broke other jobs](jar-copies-break-jobs.md).
