# jar-copies-break-jobs

**Found by** the tester of the fixes to memory and limits (a model).

**How it showed.** Six small jobs that run on 0.3.0 did not start after the fix of [the overwritten jar](overwritten-jar.md). They opened a resource by its URI, as a `Path` or as a `JarURLConnection`, read a file beside
their jar, or had a `Class-Path` with a POM or a backslash. Libraries that scan the class path or bring data do such things. A node whose job does not load does not start, so an upgrade would have taken it down.

**Cause.** The copies had URLs of a private scheme, which nothing else can parse. And the `Class-Path` was read more strictly than Java reads it.

**Fix.** `JarCopy` gives resources the usual `jar:file:` URLs of the original, with a handler that reads the copy. `JobLoader` gives classes the original as their code source, and their manifest's package.
What a `Class-Path` names and is no jar is passed over, but still hashed.

**What I rejected.** Copies with names stay behind after a kill, and Java would follow an absolute `Class-Path` from them to the originals. A copy has no path under `/proc` that the zip file system accepts.

**Tests.** `OverwrittenJarTest.aJobSeesItsJar…` and `whatTheManifestNames…`.

**Cost.** A job that opens its jar anew by its name reads what is there then, as with any other file. A signed jar is verified, but its classes do not list their signers.
Since the hash covers libraries, a job whose `Class-Path` names one publishes nothing while nodes of 0.3.0 and 0.4.0 run together. On three real nodes it went on by itself after the last was upgraded.
