package dev.windlass.engine.ingest;

import dev.windlass.api.Rows;
import dev.windlass.engine.loop.Shelf;
import dev.windlass.engine.platform.Scratch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A backlog's scratch space. A {@link Shelf} is freed only as a whole, and a backlog may never be empty. So once half
 * of a shelf is free, new rows go to a second one, and each batch of them moves as many bytes over from the first.
 */
final class InputShelf {
    private Board current;
    private Board draining;

    InputShelf(Scratch scratch) {
        this.current = new Board(scratch);
        this.draining = new Board(scratch);
    }

    /** Throws an {@link UncheckedIOException} if the disk refuses the rows. */
    Place put(Rows rows) {
        if (draining.places.isEmpty() && current.freedBytes > current.usedBytes) {
            Board empty = draining;
            draining = current;
            current = empty;
        }
        Place place = new Place(current.shelf.put(rows));
        drain(place.ticket.bytes());
        return place;
    }

    /** Frees all scratch space. A scan that is under way may still ask for rows afterwards. */
    void close() {
        current.clear();
        draining.clear();
    }

    private void drain(long bytes) {
        try {
            for (long moved = 0; moved < bytes && !draining.places.isEmpty(); ) {
                Place next = draining.places.getFirst();
                moved += next.ticket.bytes();
                next.moveToCurrent();
            }
        } catch (UncheckedIOException _) {
            // The disk is full, and the rows can stay where they are.
        }
    }

    private static final class Board {
        final Shelf shelf;
        final SequencedSet<Place> places = new LinkedHashSet<>();
        long usedBytes;
        long freedBytes;

        Board(Scratch scratch) {
            this.shelf = new Shelf(scratch);
        }

        void clear() {
            places.clear();
            shelf.close();
            usedBytes = 0;
            freedBytes = 0;
        }
    }

    /** Where some rows are. Getting them throws an {@link UncheckedIOException} if the disk has damaged them, or they have been freed. */
    final class Place implements Supplier<Rows> {
        private Board board = current;
        private Shelf.Ticket ticket;
        private @Nullable UncheckedIOException damage;

        private Place(Shelf.Ticket ticket) {
            this.ticket = ticket;
            enter();
        }

        @Override
        public Rows get() {
            if (damage != null) {
                throw damage;
            }
            if (!board.places.contains(this)) {
                throw new UncheckedIOException(new IOException("The rows have left the shelf"));
            }
            return board.shelf.get(ticket);
        }

        void free() {
            if (!board.places.remove(this)) {
                return;
            }
            board.usedBytes -= ticket.bytes();
            board.freedBytes += ticket.bytes();
            if (board.places.isEmpty()) {
                board.clear();
            }
        }

        private void moveToCurrent() {
            Rows rows;
            try {
                rows = get();
            } catch (UncheckedIOException e) {
                damage = e;
                free();
                return;
            }
            Shelf.Ticket moved = current.shelf.put(rows);
            free();
            board = current;
            ticket = moved;
            enter();
        }

        private void enter() {
            board.places.add(this);
            board.usedBytes += ticket.bytes();
        }
    }
}
