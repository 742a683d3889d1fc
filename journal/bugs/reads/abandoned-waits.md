# abandoned-waits

**Found by** the tester of limits and guards (a model), at `03dcd21`.

**How it showed.** Clients that hung up on `?wait=1h` kept their places for the hour, and every stream and wait on that node got a 429.

**Cause.** The call blocked for its whole wait and wrote nothing, so nothing looked at its connection.

**Fix.** It waits 5 s at a time, and ends when the client has closed its end. A search that fails without waiting is not repeated, or it would spin.

**Test.** `WaitsTest.aClientThatHasLeftGivesUpItsPlace`.

**Cost.** A waiting call asks about its window every 5 s, as a stream does. A client that closes only its sending side counts as gone, and gets its 404 after 5
s.
