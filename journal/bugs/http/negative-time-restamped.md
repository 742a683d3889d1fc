# A link with a negative time was restamped

**Found by** a tester of the fixes, as a lead.

**How it showed.** With `?late=restamp`, a link of the time -1 was accepted, though a date before 1970 is `invalid`.

**Cause.** A negative number is before every open window, and so was merely late.

**Fix.** With that parameter such a link or record is `invalid`. Without it, it stays `late`, so that no stored verdict reads otherwise.

**Tests.** `IngestTest.restampsNoTimeBefore1970`.
