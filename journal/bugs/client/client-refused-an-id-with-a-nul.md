# The Java client could not ask about an id with a NUL

**Found by** a tester of the clients (a model).

**How it showed.** A link from such an id was accepted, but `members` and `history` got a 400, "The request is not valid HTTP".

**Cause.** They put the id in the path, where Jetty refuses `%00`.

**Fix.** Such an id goes in the query. Other ids stay in the path, since a node of 0.3.0 has no other form. Both calls then answered on a real node.

**Test.** `WindlassClientTest.anIdWithANulStaysOutOfThePath`.

**Cost.** None.
