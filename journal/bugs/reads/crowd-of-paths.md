# A crowd of long paths ran a node out of heap

Found by the tester of limits and guards (a model).

**How it showed.** 43 calls for a path of 9,900 links, on a node of `384m`. None was refused or answered, and after two minutes the node ended.

**Cause.** A search keeps every hook that it has fetched. Only each round's answers were counted, and on a chain those are a hook or two.

**Fix.** A reader can count what it holds against its call, with `PublishedWindow.hold`. A search does so for its hooks, also in a history. Past 512
hooks a path reserves for the longest path at once. Growing step by step would have let all 43 run for long, and then refused nearly all of them.
Now a few are answered, and the rest get a 429 at once. My first figure of 500 bytes for a hook also refused most calls when
only four ran at a time, which had worked before.

**Test.** `FullHeapIT.ofACrowdOfLongPathsSomeAreAnsweredAndTheRestAreToldToComeBack`.

**Cost.** A path of more than about 500 links takes 3 MB of the memory for reads, so the smallest node serves about five at a time. A search
whose client has gone still runs to its end.
