# A voter that reported a different tree

## The problem

On 20 one-core machines, with JVM pauses of 2 to 4 s and no kills, a follower lost its leader, rejoined, logged "First
digest mismatch on txn", and carried on. If that was true, a later election could have made its tree everybody's.

The first guess was one of ZooKeeper's known faults in catching up by differences, and the first remedy proposed was to
force whole-state transfers. Those were forced already, and they turned out to be the cause.

## The cause

A leader walks its tree for a joining follower while writes go on, so the copy holds some later writes. The follower then
applies all writes since the walk began, and compares digests after each. A snapshot file carries a mark that suspends the
comparison until the copy has been overtaken. A copy sent over the network does not.

`DivergenceTest` pauses each of three voters in turn, under writes that keep making and deleting the same nodes. Its first
run, 18 s long, showed the mismatch on two voters, both times on the thread that takes the leader's copy. The three trees
were equal afterwards. So the reproduced fault was a false alarm. The machines' own trees were never compared, but their
log fits: the mismatch came 0.3 s after the leader was lost.

Reading the source showed two ways to a real difference. I reproduced neither.

- Deleting a node again, in a copy that holds its later incarnation with a child, leaves the child without a parent.
- A stopping server does not wait for the thread that applies writes. That thread can apply one after the server has
  replayed later ones from its log, which takes a value back in time.

## Options

- **Ignore digests until the follower has caught up.** This ends the alarm and keeps both hazards.
- **Turn digests off.** Then nothing would ever tell us.
- **Make every copy exact, and apply no write twice.** Chosen. A mismatch then always means a fault, so it can stop the
  voter. The price is that writes wait while the tree is encoded in memory: see [large clusters](../../decisions/storage/voters-at-scale.md).

A voter with a mismatch drops its memory but keeps its disk, and the boot gate then brings it up to date from another
voter. Dropping the disk too would let one wrong digest from a leader erase every voter at once. A tree that failed the
comparison is never saved. Since a read follows a write, it cannot be answered from a tree that differs, and the test's
second case changes a follower's tree by hand to show that.

Digests come from the leader. If its own tree were changed outside of any write, the followers would stop and it would
not, and it could be elected again. I know of no way for that to happen, and left it.
