package dev.windlass.engine.protocol;

import dev.windlass.engine.wire.Message;
import org.jspecify.annotations.Nullable;

/**
 * What the coordinator wants of a node.
 *
 * @param term counts the coordinators that there have been
 * @param sequence counts this coordinator's directives
 * @param authority left out unless the coordinator hears a majority of the voters, and so knows the time
 * @param downNodes those that have stopped answering
 * @param plan left out if the node has it already
 * @param batch what to run now, if anything
 */
public record Directive(
        long term,
        long sequence,
        @Nullable Authority authority,
        Progress progress,
        int[] downNodes,
        @Nullable Plan plan,
        @Nullable Batch batch)
        implements Message {
    /** What lets a node serve clients. {@code ageMillis} is how long ago the coordinator last proved its office. */
    public record Authority(long clusterTime, long ageMillis) {}
}
