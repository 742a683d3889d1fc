# Retiring a silent node made timely links late

**Found by** the tester of the operator's tools (a model).

**How it showed.** A node froze 3.5 s before a window was due, and was retired. A link that hung in it was `late` on its retry.

**Cause.** The closer forgot the absence of a node as soon as that had left the list, although requests could still hang in it. A node that left while healthy got no wait at all.

**Fix.** Leaving is an absence like any other, which covers the requests of the next 10 s.

**Test.** `ClientsPartTest.aRequestThatHangsInANodeAsItIsRetiredIsWaitedFor`.

**Cost.** Windows that fall due in those 10 s lag by up to 6.3 s. A client that goes on calling a retired node after that is not waited for.
