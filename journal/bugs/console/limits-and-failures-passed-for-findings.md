# The console passed limits, old previews and failures off as findings

**Found by** the tester of the console (a model), in Chromium. These are eleven faults of one kind: a view said more than its call had shown.

| It said | Cause | Now |
|---|---|---|
| "Not linked", for two customers of a busy merchant | A search that found no path was taken for proof, whatever its limits. | It says so only if all links bind, or if all that one end can reach was searched. Otherwise it names the limits, and a busy account. |
| "Not reached", after the search had failed | The failure became an empty result. | "Not known" |
| "Why?" gave a shorter path than its row | The link dropped the kinds, as did "Find the path". | Both keep them. |
| A list by distance that lacked the nearest member | It sorted any 200 members. | It starts from those that the search has found. |
| "The latest window", in a preview of some minutes ago | The preview was made once. | It warns when a later window is published, and can be made again. Doing that unasked was rejected, since a hub's preview takes longer than a short window. |
| "No ring would come apart", beside a pending retraction | Only small print named those. | It counts them, in bold. The cluster cannot tell which ring one touches. |
| "Waiting for its window", long after it was applied | The view pauses while somebody types, and that column did not say so. | It says "Paused". |
| An account was among those that left it | A retracted account has no label, as those that left do. | It is left out. |
| "This node does not answer", for good | A part of a view, or a preview, had no way to be read again. | Both have a button. |
| Nothing, for 57 s after a link's retraction had failed, and then a toast | Only an account's retraction had a line above the views. | A link's has one too, until it is confirmed or dismissed. |
| An export of a search that stopped early looked whole | | Its name ends in `-stopped-early`. |

**Tests.** `CandidConsoleIT`, in Chromium. All eight failed before.

**Left.** A link with a pending retraction has no mark, and the tester's four smaller faults of layout and wording remain.
