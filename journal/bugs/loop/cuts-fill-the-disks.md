# A long loop's own cuts filled the disks

**Found by** the tester of the operator's tools (a model). 0.3.0 has the same retry.

**How it showed.** Three nodes on disks of 60 MiB ran one window of 300 supersteps, with no fault. The loop stopped in superstep 130 and stayed there, and all writes
were refused. Nearly all that the disks held was that loop's cuts.

**Cause.** A cut that could not be stored was retried for ever, and earlier cuts were dropped only by a later one or by the window's publication. The cuts could
also leave no room for the window's own changes, after the loop had ended.

**Fix.** Both parts use what the coordinator already tells each node, so no message or stored format has changed.

- A member gives a cut up if storing it fails while the disk budget warns, and begins none while the cluster also has no room for input. It says so on the
  barrier, as for a full heap, and the pass makes no other.
- In that second state each partition's housekeeping drops all its cuts. That needs no running loop, so it also frees a sync or a retry that waits for room.

The coordinator may then still name a cut that is gone. A partition has its part whole or not at all, so an attempt that resumes from it fails as
unavailable, and the next one starts the window again.

## A member of 0.3.0 records a cut that was given up

It does not know `cut_failed`. Mostly a part is then missing, with the outcome above. But a cut is named by epoch, window and barrier, and not by its pass.
So a partition that gave up the first cut of a pass could still hold one of the same name from the pass before, and resumed from that. In the simulation
the job then failed while preparing its input, which was luck: nothing checked that the cut was of this pass. A member that gives up now first drops every cut that is not of its pass.
This was never released, and was not run with real nodes of 0.3.0.

**Tests.** `CutsGiveWayTest`. All five fail without the fix, and the one about an earlier pass also fails without the last change alone. The tester's two cases are
published after 26 s and 29 s, where they had been stuck for 150 s.

**Cost.** A cluster that is out of disk has no cuts. A failure after they were dropped costs one failed attempt, half a second, and all passes of the window.
Writes may still be refused for some seconds before the cuts go, since the forecast has no term for them.
