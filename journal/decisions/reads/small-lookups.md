# A lookup of four ids, without a thread

**Problem.** The natural call for a payment, a `POST` of four ids, cost twelve times a `GET`. It took a thread, then a fiber for each node and a round of calls for each level of the forest. A `GET` takes none
of those: its question walks from node to node on the network's threads.

**Change.** A body of up to 1 KiB and 16 ids is taken on the thread that watches the connection, and each id walks by itself. Many clients send headers and body apart, so it waits for one further piece without a thread.
Whatever is later or larger goes the old way, with the bytes that were taken.

| Three nodes and the client on four cores, 8,000 requests a second asked | Before, `8acce61a` | After, `f7049d09` |
|---|---|---|
| Answered a second | 2,904; 2,401; 1,222 | 7,999; 7,998; 7,999 |
| CPU in the nodes for a request, µs | 1,074; 1,350; 2,215 | 279; 308; 290 |
| p99, ms | 7,631; 8,397; 10,215 | 591; 167; 333 |

The runs alternated, and every answer was checked:

    ./windlass bench lookups --nodes 3 --cluster-option=--memory=2g --preload 1000000 --preload-links 500000 --links 30000 --window 3s \
        --windows 25 --step-windows 4 --connections 200 --per-lookup 4 --rates 8000

The machine was shared, with a load of 100 to 240, so the times say little and the old figures are those of an overloaded cluster. An earlier pair at a load of 75 gave 929 and 266 µs, with a p99 of 56 ms after. At 2,000
a second it gave 1,553 and 1,025 µs: fixed costs then matter most. A single lookup was not measured again, and is unchanged.

**What I had missed at first.** When a node fails, each walk takes a fiber, so a call reserves memory for each id. And in the lane of other reads, 512 slow paths would have kept payments out, so it counts among the small lookups.

**Not tried.** One message for all ids that go to a node, a lease in place of the round to the voters, and a cache of the giant's root.

## Many lookups in the past

`POST /v1/lookup-each` groups its queries by window, and asks one group after another. A million pairs of text ids in 20 windows, in calls of 100,000 to three nodes on four cores, took 30.9 and 30.8 s, all exact. The goal is 10 s.
Groups side by side are the next step. It was not profiled.

Later, all million rows of one `windlass lookup`, with tags that came and went, agreed with a separate union-find. That run took 16 s on four busy cores.
