package dev.windlass.components.contraction;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.components.common.Endpoints;
import dev.windlass.components.contraction.caps.Census;
import dev.windlass.components.contraction.caps.Standing;
import dev.windlass.components.contraction.store.Binding;
import dev.windlass.components.contraction.store.Handle;
import dev.windlass.components.link.LinkRows;
import org.jspecify.annotations.Nullable;

/**
 * Sorts the links whose accounts have just been looked up: into those that bind, those that do not, and those that wait at the {@link Gate}.
 * It tells the {@link Census} of the neighbours of capped accounts. It is valid for one superstep.
 *
 * <p>A sighting may stand for its link here. If an end is full, the link either does not bind or has been joined before.
 */
final class Screen {
    /** Up to so many sightings of an account are passed on as they come. */
    private static final int LEAST_BUSY_COUNT = 5;

    private final Binding binding;
    private final @Nullable Counting counting;

    /** {@code links} is about how many this partition has in the superstep. A cluster without caps has no {@code gate}. */
    Screen(Superstep step, int partition, Course course, @Nullable Gate gate, long links) {
        binding = Binding.of(step);
        counting = gate == null ? null : new Counting(step, partition, course, gate.waiting(), links);
    }

    /**
     * Returns the edges among which a link's belongs, or null if it must not be joined. Links must come in the order of their windows.
     *
     * @param one an account's address with its {@link Standing}, like {@code other}
     * @param binds is returned for a link that is sure to
     */
    @Nullable
    Rows sort(long one, long other, long time, Rows links, int row, Rows binds) {
        if (!binding.isRestricted()) {
            return binds;
        }
        if (Handle.isSameAccount(one, other)
                || !binding.mayBind(links.bytes(), LinkRows.kindOffset(links, row), LinkRows.kindLength(links, row))) {
            return null;
        }
        boolean hasFullEnd = Standing.isFull(one) || Standing.isFull(other);
        if (counting == null || !(Standing.mayFill(one) || Standing.mayFill(other))) {
            return hasFullEnd ? null : binds;
        }
        counting.tell(one, other, time);
        counting.tell(other, one, time);
        return hasFullEnd ? null : counting.waiting.edges();
    }

    /** Returns what holds some edges that {@link #sort} has given, if that is the gate. */
    @Nullable
    @SuppressWarnings("ReferenceEquality")
    Climbs holderOf(Rows edges) {
        return counting != null && edges == counting.waiting.edges() ? counting.waiting : null;
    }

    /** Of a busy account it passes on only distinct neighbours, and only until those alone make it full. So its owner is not swamped. */
    private static final class Counting {
        final Climbs waiting;

        private final int partition;
        private final Course course;
        private final Outbox owners;
        private final Repeats sighted;

        /** A busy account or a neighbour of one, and how many neighbours its owner has been told of. */
        private final KeyedRows accounts = new KeyedRows(2);

        private final KeyedRows told = new KeyedRows(1);

        Counting(Superstep step, int partition, Course course, Climbs waiting, long links) {
            this.partition = partition;
            this.course = course;
            this.waiting = waiting;
            owners = step.outbox(Census.SIGHTINGS);
            sighted = new Repeats(2 * links, LEAST_BUSY_COUNT);
        }

        void tell(long account, long neighbour, long time) {
            if (!Standing.mayFill(account)) {
                return;
            }
            long address = Handle.address(account);
            sighted.add(address);
            if (!sighted.isFrequent(address) || isNews(address, Handle.address(neighbour), Standing.capIn(account))) {
                Census.tell(owners, partition, account, Handle.address(neighbour), course.windowOf(time));
            }
        }

        private boolean isNews(long account, long neighbour, int cap) {
            int busy = accounts.insert(account);
            int next = told.size();
            if (accounts.get(busy, 1) > cap || told.insert(Endpoints.pair(busy, accounts.insert(neighbour))) != next) {
                return false;
            }
            accounts.set(busy, 1, accounts.get(busy, 1) + 1);
            return true;
        }
    }
}
