# A lookup of many accounts was dropped as if it were a change

**Found by** the second author of the fixes to long reads (a model), while checking a note that such a lookup never notices that its client has left.

**How it showed.** The note was wrong, and the opposite held. `POST /v1/lookup` got "The change was dropped" with a 503 at once if its client had closed the sending side, as `nc -N` does.
By the code, so did one that had waited through a pause of its node.

**Cause.** Reads had learnt to ask whether their client is still there. Every call but a `GET` got the strict answer that is meant for changes.

**Fix.** A route is a read by the same rule as in the audit log. A read looks for its client only once a second.

**Tests.** `LeftReaderTest`.

**Cost.** A lookup goes on for up to a second after its client has left.
