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
import dev.windlass.components.link.LoadRows;
import org.jspecify.annotations.Nullable;

/**
 * Sorts the links whose accounts have just been looked up into those that bind, those that do not, and those that must
 * wait at the {@link Gate}. It reports the neighbours of capped accounts to the {@link Census}. An instance is valid
 * for one superstep.
 *
 * <p>It judges each sighting by itself, without knowing when its link was first seen. That is safe: if an account is
 * full, the link either does not bind or has been joined before.
 */
final class Screen {
    /**
     * Once an account has had this many sightings in a superstep, only its distinct neighbours are reported to the
     * {@link Census}. Before that, every sighting is.
     */
    private static final int LEAST_BUSY_COUNT = 5;

    private final Binding binding;
    private final @Nullable Counting counting;

    /** {@code links} is about how many links this partition has in the superstep. {@code gate} is null in a cluster without caps. */
    Screen(Superstep step, int partition, Course course, @Nullable Gate gate, long links) {
        binding = Binding.of(step);
        counting = gate == null ? null : new Counting(step, partition, course, gate.waiting(), links);
    }

    /**
     * Returns the rows to which a link's edge should be added, or null if the link must not be joined. Links must come in the order
     * of their windows.
     *
     * @param one an account's address with its {@link Standing} bits, like {@code other}
     * @param binds the rows to return for a link that is sure to bind
     */
    @Nullable
    Rows sort(long one, long other, long time, Rows links, int row, Rows binds) {
        if (!binding.isRestricted()) {
            return binds;
        }
        if (Handle.isSameAccount(one, other)) {
            if (counting != null && Standing.mayFill(one) && LoadRows.isStandInOfFull(links, row)) {
                counting.tellFull(one, time);
            }
            return null;
        }
        if (!binding.mayBind(links.bytes(), LinkRows.kindOffset(links, row), LinkRows.kindLength(links, row))) {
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

    /**
     * Returns the {@link Climbs} that holds the gate's waiting edges, if {@code edges} (a result of {@link #sort}) are
     * those edges. Otherwise it returns null.
     */
    @Nullable
    @SuppressWarnings("ReferenceEquality")
    Climbs holderOf(Rows edges) {
        return counting != null && edges == counting.waiting.edges() ? counting.waiting : null;
    }

    /**
     * Reports neighbours to the {@link Census}. For an account with many links it sends only distinct neighbours, and stops once
     * those alone exceed the cap, so that its owner is not swamped.
     */
    private static final class Counting {
        final Climbs waiting;

        private final int partition;
        private final Course course;
        private final Outbox owners;
        private final Repeats sighted;

        /**
         * Numbers the accounts with many links, and their neighbours. For the former it also counts the neighbours that have been
         * reported.
         */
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

        void tellFull(long account, long time) {
            Census.tellFull(owners, partition, account, course.windowOf(time));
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
