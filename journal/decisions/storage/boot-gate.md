# A boot gate in front of ZooKeeper

## The problem

ZooKeeper loses confirmed writes when one voter returns with an old disk. `BootGateTest` keeps the reproduction: three
voters, one lagging, ten writes confirmed by the other two, one of those rolled back, and it and the laggard started alone.
They elect a leader and the writes are gone. The known remedy was a gate that asks enough peers and copies the newest data
directory. It had been tried only with writes idle, and with disks that were old or empty but never damaged.

## What reading ZooKeeper's source changed

The plan was to compare `(currentEpoch, last zxid)`, copy `version-2` and swap directories. The source of 3.9.5 showed
several ways in which that would still go wrong. These were read, not reproduced, and I designed around them.

- `currentEpoch` is a text file with no checksum. One flipped digit makes a stale voter win every election.
- The log reader takes a truncated file for a finished one and goes on with the next, so it steps over gaps. A gap at the
  end of an epoch cannot be seen from the transaction ids at all.
- Periodic snapshots are not synced. The synced kind is renamed into place by `close()`, also after a failed write.
- A snapshot that fails on a full disk ends the process.

I considered three ways to find gaps. ZooKeeper's tree digest would do it, but one false alarm on all voters would cut
confirmed writes everywhere. A side file of epoch boundaries needs its own crash safety. What I chose removes the case:
followers always take the leader's whole state (`forceSnapshotSync`), and each epoch begins with a snapshot at counter 0.
One number then orders histories, a whole history has consecutive numbers, and no log is ever cut back. A damaged disk is
read up to the first gap, which turns it into an old disk, the case that the gate handles anyway. The swap is one rename of
one snapshot, since the highest snapshot wins.

The price is a state transfer at every election. With a few keys, a killed leader cost 0.5 to 0.7 s without writes. With
20,000 keys of 300 bytes, and each voter on one core beside three busy loops, it cost 1.3 to 2.5 s. I did not measure the
same load with ZooKeeper's usual catch-up by differences.

## Telling damage from a power cut

A torn last record is normal after a power cut, and must not count as a bad disk on all five voters at once. But a lone
voter with a truncated log must refuse to run. So after each sync the voter renames an empty file to the position reached,
without syncing the rename. It can only understate. Damage is then one comparison: the history ends before the mark.

## A full disk

The first version asked the file system for its free space, which misses quotas. It now tries a real write. That also made
the case testable without a mount, by setting a running voter's file size limit to 0.

## Results

Five voters in network namespaces on one heavily shared machine, each with a client that counts up its own key.

| Run | Outcome |
|---|---|
| 113 random rounds in three runs: 1 to 5 voters killed, paused or cut off, and in most rounds one disk wiped, rolled back or copied | no confirmed write lost |
| 24 power cuts on all voters (processes frozen, the ext4 image copied from beneath), half of them 0.8 to 2.3 s after the start | no confirmed write lost |
| a shared tmpfs filled three times for 20 s or more | all five serving 0.8 to 1.3 s after there was room |

One test failed once on the busy machine: a lone voter did not come back. A loop on two loaded cores failed 18 starts of 49,
all on the gate's own port. Closing a `ServerSocket` does not free the port until the thread in `accept` has woken, so
`close` now waits for that thread.
