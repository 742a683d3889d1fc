# The console: drawing rings, and exporting ids

## Where the picture's links come from

No read returns a ring's links. The history has one link for each thing that joined the root, but none from inside a ring
that joined. Three ways to fill those in were weighed, and only the last was built:

| Option | Why not, or why |
|---|---|
| Ask for each joined ring's history in the window before its merge | That window may no longer be kept, so old rings would lose parts. |
| A new read that walks the spanning forest | New queries in the job, for one picture. |
| Ask for a path to each member that the history leaves unconnected | Works in any kept window. Paths and merges come from the same forest, so they add up to one tree. |

A giant gets the same treatment with other targets: the paths to its newest arrivals. Times in Chromium on a busy shared
machine, from the change of address:

| Ring | View shown | Picture too |
|---|---|---|
| random tree of 250, one node | 0.40 s | 1.0 s |
| the demo's giant of 486,436, three nodes under traffic | 0.34 s | 0.55 s |
| chain of 30,000, one node | 0.40 s | 2.5 s |

So the view does not wait for the picture. The chain showed the method's limit: every path was over 10,000 links, and the
picture was one dot. Saying so was not enough: on a ring of 1.6 million, the 24 searches took 40 s before the page said it.

Tracing now ends after 3 s or at the first path that is too long. The history already holds each arrival's joining link, so those
are drawn, with a dotted line for the path. Returning the first links of a long path would show more of the account's surroundings, but
needs another search in the job. On a shuffled chain of 1.6 million, one node, Firefox showed the view after 0.5 to 0.6 s and 48 accounts
after 1.7 to 2.8 s, in three runs. What is still missing is an account's own neighbours inside a giant, which would need a new read.

## What the screenshots showed

The layout is stress majorization on tree distances, from a radial start. It has no randomness and no animation, so a shared
link gives the same picture. It served for a star of 201 and the random tree of 250. These were wrong at first:

- A path of five links came out as a sagging arc. Chains now run in rows.
- A 19-digit id at the edge was cut, and its rest looked like another id. A name is now placed only where all of it fits.
- A giant's page of members was sorted, which suggested that the ids between its rows were no members.
- The browser's date picker wrote `03/06/2026, 12:00:00 AM` beside times in UTC. A text field replaced it.
- Without a coordinator, the Cluster view said "0 of 5" nodes up and a backlog of 0 B. It knew neither.

## Ids in a spreadsheet

Five spellings were opened in LibreOffice 7.4 with its default import. Excel was not tried.

| Spelling | `007` | `1e5` | 19 digits | `=1+1` |
|---|---|---|---|---|
| plain, or in quotes | 7 | 100000 | 9.22337203685478E+018 | run, giving 2 |
| `="007"` | looks right, but is a formula | the same | the same | the same |
| after a tab | text | text | text | text |
| after an apostrophe | text | text | text | text |

The last two both change the cell's text. The apostrophe won because it can be seen: a hidden tab would make a match against
another list fail with no clue. It goes before every id, so that taking it off needs no rule about which ids got one.

## Streams

`EventSource` cannot send a bearer token, so events are read with `fetch`. A hidden tab closes its stream, because browsers
allow six HTTP/1.1 connections to a host and each tab would hold one.

## Saying only what is so

Used as an analyst would, release 0.2.0 made five false statements. Each came from a word that was written once and outlived
its evidence.

| It said | Because | Now |
|---|---|---|
| "Cancelled", of an account that was denied | A change shared its view's abort signal, and a finished change reloads the view, which aborted the next one. Aborting a request does not undo it. | Changes have no signal. With no answer, the outcome is called unknown. |
| "Denied", of an id with a pasted space | Ids are exact, and may end in a space. | The id is looked up with and without its padding. |
| "No watched ring has grown" | It had read 30 windows. | It reads back through all that are kept, and names the windows that it has read. |
| Old sizes beside new changes | Only one card followed the stream. | The table is updated in place. |
| "Live" and "Healthy" | Updates stop under a selection, and the words stayed. | They are shown only while there is no doubt. |

For the pasted space, always trimming would have made real ids with a space impossible to deny, and asking each time would teach
people to press OK. Whether a link names the id settles nearly every case without a question.

For a watchlist's past, one stream from window 0 was the least code. But it sends the oldest change first, so a busy list would
download a day of events to show the last 200. A button to look further back would have left the morning's first view as empty as
before. Spans that double backwards from 30 windows stop early on a busy list. On the wall clock, where window numbers are about
30 million, they need 20 requests to reach 0, so the node now passes the windows before an account was watched in one step.

Updating the page under a selection was rejected, since it would lose the id that someone is copying. Showing "Paused" covers only
half of the fault: a node whose process is stopped refuses nothing, so no request failed and "Live" stayed too. So the page keeps the
time at which it was last known to be current, and each cause of standing still lets that time grow old.

A screenshot caught one more: "No watched ring grew in windows 3320 to 5209" stood beside a ring that had grown in 5209, just
before it was watched. The sentence now says "while it was watched".

## Current is not the same as fresh

"Live" meant that the page had the latest window. It stayed, with that window's lag of 85 ms, while no window came for 48 s. The page
now works out when the next window was due, and counts the age of its data. It takes the time from the node's status, because a
browser's clock can be minutes off. On the manual clock nothing is due, so it counts from when it saw a closed window waiting.

Health was one word, so "Degraded" hid "Nearly full". I thought that showing both would settle it, and a test with a made-up status
passed. Then I filled five real nodes to 75% and killed one, and the warning went away in the status itself. The forecast allows for
losing a node with the largest partitions, and the real loss was milder: 81% became 78% in the simulation. Allowing for a second loss
would raise a warning at every failure. So the coordinator shows the figure that it had with all nodes up, for as long as that is the
worse one. A new coordinator does not know it.

## Removed accounts

A watchlist's events are worked out from the list as it is, so removing an account erased its past. Storing the events would have
mended that at the price of a second log. The list now remembers in which windows a removed account was on it. Those entries share the
one stored value with the lists, so they are bounded, and are dropped if a change would not fit otherwise.

## Focus and Firefox

A disabled button loses the keyboard's focus, and so does an input that is rendered again. Buttons now use `aria-disabled`, and a new
form takes over the old one's focus and text. So a focused, empty field need no longer pause a live view.

The console needed no change for Firefox. The tests did: its driver keeps the control key down until the end of a call, so the first run
typed nothing.
