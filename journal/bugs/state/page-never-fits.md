# page-never-fits

**Found by** the tester of limits and guards (a model), at `03dcd21`.

**How it showed.** An idle node of `900m` answered each call for 100,000 members of 128 bytes with a 429.

**Cause.** The call and the node's own answer to it each fitted alone, so neither was refused for good, but they never fitted together.

**Fix.** A page is read and written 10,000 members at a time. If a later slice fails, the reply has begun, so the page ends there with its `next`. Capping
pages at 10,000 would have been simpler, but callers are promised 100,000.

**Test.** `ChangingConsoleIT.aSmallNodeExportsARingOfLongIds` reads full pages of long ids from a node of `400m`.

**Cost.** A full page takes ten rounds of questions in turn, and a busy node may send a short one.
