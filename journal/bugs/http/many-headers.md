# many-headers

**Found by** the tester of limits and guards (a model), at `03dcd21`.

**How it showed.** 800 connections without a token each sent 14 KB of short headers and did not end them. A secured node of 900 MB ran out of heap.

**Cause.** Only the bytes of headers were limited. Jetty makes a field and two strings for each, about 200 KB for 1,550 of them, and a connection was counted as 10 KB.

**Fix.** `MeteredConnection` reserves an estimate of that heap in the node's account while the request is parsed: for fields, for trailers, and for a line that has not ended. A
request for which there is no room gets a 503. The first 4 KiB of the estimate are free, so a crowd cannot keep out usual requests.

**What we thought of and dropped.** A limit of 100 headers, as the report suggested, narrows what is promised, and still leaves 16 KiB on each of 10,000 connections uncounted.
Our first version gave the memory back when a request ended. But the parser's buffer stays as large as it has been, and a connection that was refused lingers until its client closes
it. So the reservation lasts as long as the connection.

It extends Jetty's `internal.HttpConnection`, since nothing public sees a request before its headers are whole. An upgrade of Jetty that changes that class fails to compile, or fails the test.

**Test.** `LimitsTest.largeHeadersAreCountedAndACrowdOfThemKeepsOutNoUsualRequest`.
