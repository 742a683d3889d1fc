package dev.windlass.components.contraction;

import dev.windlass.api.Channel;
import dev.windlass.api.Declaration;
import dev.windlass.api.Finish;
import dev.windlass.api.Keys;
import dev.windlass.api.Loop;
import dev.windlass.api.LoopContext;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.contraction.removal.LinksLeft;
import dev.windlass.components.contraction.split.Unlinked;
import dev.windlass.components.contraction.store.Binding;
import dev.windlass.components.contraction.store.Edge;
import dev.windlass.components.contraction.store.ForestPhase;
import dev.windlass.components.contraction.store.Handle;
import dev.windlass.components.contraction.store.NodeTable;
import dev.windlass.components.contraction.tags.TagPass;
import dev.windlass.components.contraction.tags.TagPrefixes;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Joins links into a forest again, after a removal or in a rebuild. They are stored already, and so name their accounts by address. Each is sent
 * to the owners of both its accounts, which brings back an account that was gone. It then becomes an edge if it {@linkplain Binding binds}.
 * Whether it binds must be settled by then.
 */
final class Rejoining implements Loop {
    private static final int OTHER = 1;
    private static final int OTHER_END = 3;
    private static final long NOT_KNOWN = -1;

    /** Stands in place of an edge's end if that account's owner knows that the link does not bind. */
    private static final long UNBOUND = -2;

    /**
     * Takes a link to the owner of one of its accounts. A row is like those of {@link LinksLeft}, followed by the handle of the
     * other account's end.
     */
    static final Channel LINKS = Channel.byAddress("links-anew", OTHER_END + 1);

    /** All channels and aggregates that this loop uses, apart from the {@link TagPass#CHANNELS}. */
    static final List<Declaration> DECLARATIONS = List.of(
            LINKS,
            Hooks.PROPOSALS,
            PointerJumping.QUESTIONS,
            PointerJumping.ANSWERS,
            Attachment.GROUPS,
            Remainder.TRACES,
            Solver.EDGES,
            Solver.HOOKS,
            Solver.REPORTS,
            Solver.SOLUTIONS,
            ContractionLoop.OPEN_EDGES,
            ContractionLoop.UNSETTLED);

    private final int partition;
    private final Rows links;
    private final Rows climbs;
    private final Joining joining;
    private final TagPass tags;

    /** {@code climbs} are {@linkplain TagPass#climbsOf the changes of tags} that this forest has not counted. */
    Rejoining(LoopContext context, Strategy strategy, Rows links, Rows climbs) {
        this.partition = context.partition();
        this.links = links;
        this.climbs = climbs;
        joining = new Joining(context, strategy, new Horizon(context), strategy.rejoinedEdges(context.partitions()));
        tags = new TagPass(context, TagPrefixes.NONE);
    }

    @Override
    public void entry(Superstep step) {
        TagPass.startClimbs(step, climbs);
        Ends ends = new Ends(step);
        Outbox owners = step.outbox(LINKS);
        for (int row = 0; row < links.size(); row++) {
            if (row % Lookahead.ROWS == 0) {
                prefetchOwnEnds(ends.nodes, row);
            }
            int first = Keys.addressPartition(links.get(row, 0)) == partition ? 0 : OTHER;
            long account = links.get(row, first);
            long end = Keys.addressPartition(account) == partition ? ends.of(account, links, row) : NOT_KNOWN;
            send(owners, links.get(row, OTHER - first), account, end, links, row);
        }
        step.contribute(ContractionLoop.OPEN_EDGES, links.size());
        step.contribute(ContractionLoop.UNSETTLED, 1);
    }

    @Override
    public void step(Superstep step) {
        tags.advance(step);
        Joining.NewEdges edges = new Joining.NewEdges();
        step.inbox(LINKS).forEach(batch -> receive(step, batch, edges));
        joining.advance(step, edges);
    }

    @Override
    public void finish(Finish finish) {
        if (joining.hasEdges()) {
            throw new IllegalStateException("Joining anew has ended with links left in partition " + partition);
        }
        joining.finish(finish);
        tags.finish(finish);
    }

    /**
     * Prefetches the rows of the next links' accounts, to overlap their cache misses. A link without an account here prefetches some
     * other row, which is harmless.
     */
    private void prefetchOwnEnds(NodeTable nodes, int from) {
        int[] slots = new int[Math.min(Lookahead.ROWS, links.size() - from)];
        Arrays.setAll(slots, index -> {
            long first = links.get(from + index, 0);
            return Keys.addressIndex(
                    Keys.addressPartition(first) == partition ? first : links.get(from + index, OTHER));
        });
        nodes.prefetch(slots, 0, slots.length);
    }

    private void receive(Superstep step, Rows batch, Joining.NewEdges edges) {
        Ends ends = new Ends(step);
        int[] slots = new int[batch.size()];
        Arrays.setAll(slots, row -> Keys.addressIndex(batch.get(row, 0)));
        ends.nodes.prefetch(slots, 0, slots.length);
        for (int row = 0; row < batch.size(); row++) {
            long account = batch.get(row, 0);
            long other = batch.get(row, OTHER);
            long end = ends.of(account, batch, row);
            long otherEnd = batch.get(row, OTHER_END);
            if (otherEnd == NOT_KNOWN) {
                send(step.outbox(LINKS), other, account, end, batch, row);
                edges.linksSent++;
            } else if (end != UNBOUND && otherEnd != UNBOUND && !Handle.isSameAccount(end, otherEnd)) {
                // The link store does not keep a link's direction, so take the lower address as its src.
                long side = account < other ? Edge.SRC_BIT : 0;
                int edge = edges.others.add(end, otherEnd, account | side, other | (side ^ Edge.SRC_BIT));
                edges.others.set(edge, Edge.TIME, batch.get(row, LinksLeft.TIME));
                edges.others.appendBytesOf(batch, row);
            }
        }
    }

    private static void send(Outbox owners, long to, long other, long otherEnd, Rows links, int row) {
        owners.send(to, other, links.get(row, LinksLeft.TIME), otherEnd);
        if (links.hasBytes()) {
            owners.appendBytes(links.bytes(), links.bytesOffset(row), links.bytesLength(row));
        }
    }

    /** Looks up the edges' ends for this partition's accounts. It is valid for one superstep. */
    private final class Ends {
        final NodeTable nodes;

        private final Binding binding;
        private final @Nullable Unlinked unlinked;

        Ends(Superstep step) {
            nodes = ForestPhase.nodes(step);
            binding = Binding.of(step);
            unlinked = binding.isRestricted() && ((ForestPhase) step).isBuilding() ? new Unlinked(step) : null;
        }

        /**
         * Returns the edge's end for one account of a link: the {@link Handle} of the account's parent, or its own if it is a root.
         * Returns {@link #UNBOUND} if the link does not bind.
         */
        long of(long account, Rows links, int row) {
            int slot = Keys.addressIndex(account);
            int node = nodes.enter(slot);
            if (unlinked != null) {
                unlinked.noteLink(slot);
            }
            return binding.mayBind(links, row) && binding.admits(slot, links.get(row, LinksLeft.TIME))
                    ? Handle.storedAbove(nodes, Keys.address(partition, node))
                    : UNBOUND;
        }
    }
}
