# A StatefulSet that waits for full replication

A rolling update and a disruption budget both go by readiness, and the next node may go only once all copies are in place again.

| Readiness | Verdict |
|---|---|
| `/health` | It is 200 while a node still checks its copies. |
| `fully_replicated` in the status | It needs a token, and one restart would make every pod unready, which lets no later eviction through and empties every service. |
| An operator program | A second product to keep. |
| `/replicated`: the cluster has been fully replicated once since this process started | Chosen. |

The price is that no pod that starts gets ready while any node is missing. So the service also names pods that are not ready, and clients go by `/health`.

## What was checked

No container engine was at hand. I ran the API server, the scheduler and the controllers of Kubernetes 1.34 on loopback, with nine machines that existed only as objects, five of them in one zone. The manifest passed strict validation and the
`restricted` level, and the six pods went two to a zone, with no zone holding three voters.

I had assumed that a pod gets its machine's zone as a label. It got none until I turned on `PodTopologyLabelsAdmission`, and the cluster would have run without zones and without a word. The start script now refuses that.

That script then ran six secured nodes as processes, with names from a hosts file, while one client kept writing. Each was stopped and started at a new address, and was ready after 9 to 15 s. All were then killed and started with
each other's addresses, and were ready after 24 s. All 236 links were counted once. The Containerfile has only been read.
