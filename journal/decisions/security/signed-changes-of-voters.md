# A voter signs each change of the voters

## Problem

Two bugs pulled in opposite directions. Both were found by fixers (models), from the code, and had tests that were expected to fail.

- A starting node took a list of nodes from any host of its authority that it did not know to have left. A host that had left the cluster from which this one was restored could so point it at voters of its own.
- A voter with an old disk stayed out if all its peers' hosts had left by its list, and were back now.

A node with an old list could not tell its cluster's later voters from other holders of a certificate.

## Options

Only the last was built.

| Option | Against |
|---|---|
| Believe only hosts in the node's list or in `--nodes` | The other nodes are promised to keep their configuration when one is replaced. And `--nodes` usually names hosts that have left. |
| Take the cluster's identity as proof | The gate tells it to every caller, and an empty disk has none. |
| Put a secret into each version of the list | A voter that leaves has stored the version that removes it. An empty disk knows no secret. |
| Sign every version | Thousands of added nodes would outgrow a value of the metadata. Only voters remind a silent node, so only they need a proof. |
| Sign each change of the voters | Chosen. |

## The rule

The coordinator that changes the voters signs the cluster's identity, the old voters, the new version and the new voters, with its node's key. The list keeps the last 64 of these.
A caller that is no member may offer a list only if they lead from the voters that the node knows to the caller. Each must be signed by one of the voters before it, and be for a later version.
So a host that has left cannot use the one that once let it in.

A host that is a voter by the node's own list or `--nodes` is still believed, and so is one that such a host has let in, until the node hears of a later list. Nothing that the node has could say otherwise.

## Cost

Earlier releases signed nothing. A node that knows none of the present hosts then needs them in `--nodes`, and its log says so. It must not [found a cluster](../../bugs/cluster/replaced-machines-found-a-cluster.md)
with emptied machines meanwhile, so an empty voter waits for as long as it is offered lists that name it. A stranger with a certificate can so delay one, but no longer lead it anywhere.

One unsigned change is enough for that, as the tester of this fix (a model) showed: later ones then rest on a voter for whom nobody has spoken. To believe such a host is the hole that this closes, so the cost stays.
`SuccessionsTest.aVoterThatAnEarlierRelease…` shows it, and is expected to fail. Each upgraded node could sign the present voters for its own later use, which was not built.

A fixer (a model) made one attempt to bridge an unsigned change. Its script on real nodes still failed, and the change was not kept.
The script may have been at fault, since it restarted node 0 with updated `--nodes`. Nobody has checked that.

## Tests

`SuccessionsTest`, and `DepartedNodeIT.anOldVoterHears…` and `aStartingNodeOfARestoredCluster…` on real nodes.
