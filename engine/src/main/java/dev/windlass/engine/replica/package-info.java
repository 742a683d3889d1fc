/**
 * Copies of a partition's state on one node, in memory and on its disk, and how they keep up with the state journal.
 *
 * <p>The journal is the only source of truth. A copy is the result of replaying it up to some record. It names its
 * cluster, its partition and that record, in a way that stands for all records before it. It is used only while the
 * journal has that very history, and is otherwise dropped. So a copy can only save time.
 *
 * <p>The same {@link dev.windlass.engine.replica.Replica} serves a partition's owner, which writes the journal, and its
 * {@link dev.windlass.engine.replica.Standby}, which reads it. A standby becomes the owner by locking out the former
 * writer and reading to the journal's end.
 */
package dev.windlass.engine.replica;
