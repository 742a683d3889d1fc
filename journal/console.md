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
picture was one dot. It now says so. What is still missing is an account's own neighbours inside a giant, which would need a
new read.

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
