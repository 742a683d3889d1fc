# A switch of the clock over HTTP made the rest of a file late

**Found by** the tester who reviewed the fixes to the commands.

**How it showed.** `go-live` waited for a running `ingest`, but `POST /v1/clock` closed all its windows.

**Cause.** The command's writer only showed that it ran. Its mark was a day ahead.

**Fix.** The mark starts at 0 and follows the watermark. Once the watermark gets a 409 from the wall clock, the mark alone goes on.

**What would not have done.** Refusing the switch meanwhile would have changed a documented call, and left a race with a command that is starting.

**Tests.** `IngestAgainIT.aSwitchOfTheClockOverHttp…`.
