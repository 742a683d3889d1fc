# links-empty-after-raising-keep-links

**Found by** the tester of the engine's answers (a model), at `03dcd21`.

**How it showed.** A cluster ran with `--keep-links 2`, was started with `--keep-links 1000`, took more links and was started once
more. The export of an expired window's links was then a whole 200 with no rows, and its busiest accounts were an empty list.

**Cause.** Nothing recorded what had expired. Eleven places worked it out as "the latest window less the present setting". One of them named
each input checkpoint, so after the setting was raised a checkpoint claimed to cover windows that the journal had already dropped. The next
owner believed the name, found no extent, and took that for a window without input.

**Fix.** What has expired is now a value in the control record, `Kept`, which only moves forward. `Expiring` is the one place that reads the
settings, on the coordinator. Every node learns the value with the progress, refuses reads by it, and deletes only what it leaves out. So nodes with
different settings agree, and nothing is deleted before the decision is durable. A checkpoint is named by what its index has really dropped.

Data from 0.3.0 has no such record, and may already be in this state. Three things cover it:

- The first coordinator starts from the oldest commit that the history still has.
- Owners report what their partitions have forgotten, and the coordinator moves the record up to that.
- A partition with a misnamed checkpoint cannot know what it lacks. So a read of a window's input counts its rows against the window's commit, and
  ends with a 410 if some are missing. If part of a large export has been sent by then, the connection breaks.

**What we thought of and dropped.** Naming the checkpoint rightly is a one-line fix, and passes the script. It leaves `/v1/windows/W` answering 200 for a
window whose labels are a 410, and the [watchlist's stream](watch-after-raising-keep.md) losing events. Moving the record on when an export comes up short
would turn the broken connection into a 410, but any other cause of a short count would then delete the links of all earlier windows.

**Cost.** An export of links now needs its window's commit, so it waits for a coordinator as it starts, unless the window is the latest. A shorter `--keep`
takes effect once the coordinator has it, and no longer node by node.

**Test.** `ChangedSettingsIT.whatHasExpiredStaysExpiredWhenMoreIsToBeKept`.
