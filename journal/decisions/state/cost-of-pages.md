# What pages and standbys cost in processor time

This records the cost as it was first measured. Archives now [ship their blocks](smaller-and-rarer-images.md#packing), which was the third idea below.

`taskset -c 0-7 ./windlass bench manual` took 5.1 to 6.9 CPU-seconds for a window on 0.2.0 (3271256), and 8.8 to 9.5 at 147539b.
A profile of both, in samples for each window:

| Where | 0.2.0 | 147539b |
|---|---|---|
| standbys' replay | 0 | 46 |
| `Intake.answer`: table probes, and the index's growth | 32 | 72 |
| packing, which has since been reduced | 11 | 35 |
| `Corrector` and the window table `hook-times` | | about 30 |
| all | 205 | 397 |

## Ideas from reading the code

- `PageArray` reaches a value through an array of `MemorySegment`, so each access first loads that page's segment object and checks
  its bounds. An array of addresses would save the load, but would give up the check, and a job passes its own slots.
- `KeyIndex` grows by half, so a row is entered again two to three times over its life, on the owner and on the standby. Doubling
  would make that one to two times, for more memory.
- An archive's rows are packed into blocks, unpacked by `PagedArchive.changes()`, packed for the record, and unpacked and packed by
  the standby. Keeping a pass's rows unpacked would save one unpacking, for heap. Shipping the blocks would save all but the first
  packing, but changes the stored format.
