# The Java client turned text that it could not encode into question marks

**Found by** a tester of clients.

**How it showed.** A read of an id with half a surrogate pair answered for the account with `?` in its place.

**Cause.** `URLEncoder` replaces what UTF-8 cannot hold. Java's HTTP client does the same to a header's letters beyond ASCII, so two keys of `retract` could become one.

**Fix.** `Call` refuses both. JSON bodies, batches, files and a job's columns already kept such text apart.

**Tests.** `CallTextTest`.
