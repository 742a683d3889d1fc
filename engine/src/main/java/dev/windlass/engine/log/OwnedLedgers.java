package dev.windlass.engine.log;

import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.fiber.Permits;
import dev.windlass.engine.platform.Ledgers;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;

/**
 * Creates the ledgers of a {@link Journal}, and deletes those that it does not need.
 *
 * <p>A ledger is created first and entered in the manifest second, and its writer may fail or be replaced in between. The
 * store knows every ledger's owner, so such strays are found by comparing its list with the manifest.
 */
final class OwnedLedgers {
    /**
     * How often to search for ledgers that no manifest lists. Those are empty, so they can wait. Searching only once
     * would miss any that an earlier writer creates late.
     */
    private static final long SEARCH_INTERVAL_MILLIS = 10 * 60_000;

    private final Fibers fibers;
    private final Ledgers ledgers;
    private final String name;
    private final Cell<Manifest> manifest;

    /** Keeps a search for unlisted ledgers from deleting one that is just about to be entered in the manifest. */
    private final Permits creatingOrSearching;

    /** Attachments being written. The manifest lists them as garbage, in case this node dies before they are whole. */
    private final Set<Long> drafts = new HashSet<>();

    /** The ledgers that each read under way may still come to. A read would take their deletion for a loss. */
    private final List<Set<Long>> reads = new ArrayList<>();

    private long nextSearchMillis;

    OwnedLedgers(Storage storage, String name, Cell<Manifest> manifest) {
        this.fibers = storage.fibers();
        this.ledgers = storage.ledgers();
        this.name = name;
        this.manifest = manifest;
        this.creatingOrSearching = new Permits(fibers, 1);
        this.nextSearchMillis = fibers.now();
    }

    /** Ends the journal's last segment after that many entries, and returns the ledger of the next. */
    Ledgers.Writer createSegment(int lastSegmentEntries) {
        return create((current, ledgerId) ->
                current.rolledTo(ledgerId, fibers.random().nextLong(), lastSegmentEntries));
    }

    /** Creates a ledger that the manifest lists as garbage, but that is not deleted before {@link #finishDraft}. */
    Ledgers.Writer createDraft() {
        return create((current, ledgerId) -> {
            drafts.add(ledgerId);
            return current.withGarbage(List.of(ledgerId));
        });
    }

    void finishDraft(Ledgers.Writer draft) {
        draft.close();
        drafts.remove(draft.id());
    }

    void spareDuring(Set<Long> ledgerIds, Runnable read) {
        reads.add(ledgerIds);
        try {
            read.run();
        } finally {
            reads.remove(ledgerIds);
        }
    }

    void collectGarbage() {
        if (fibers.now() >= nextSearchMillis) {
            creatingOrSearching.hold(this::condemnStrays);
            nextSearchMillis = fibers.now() + SEARCH_INTERVAL_MILLIS;
        }
        // First finish any change of the manifest that a cancelled fiber left in doubt, since it may put a garbage
        // ledger into use.
        manifest.settle();
        List<Long> unused = manifest.value().garbage().stream()
                .filter(id -> !drafts.contains(id) && reads.stream().noneMatch(read -> read.contains(id)))
                .toList();
        if (!unused.isEmpty()) {
            unused.forEach(id -> fibers.await(ledgers.delete(id)));
            manifest.update(current -> current.withoutGarbage(unused));
        }
    }

    /**
     * Creates a ledger and enters it in the manifest. If entering seems to fail, the ledger is not deleted here, since
     * the write may have succeeded just before a takeover.
     */
    private Ledgers.Writer create(BiFunction<Manifest, Long, Manifest> enter) {
        return creatingOrSearching.call(() -> {
            // This throws once the journal is known to be another node's, so that no further ledger is created in vain.
            manifest.settle();
            Ledgers.Writer created = fibers.await(ledgers.create(name));
            boolean entered = false;
            try {
                manifest.update(current -> enter.apply(current, created.id()));
                entered = true;
                return created;
            } finally {
                if (!entered) {
                    finishDraft(created);
                }
            }
        });
    }

    /**
     * Marks the ledgers that the manifest does not list as garbage. If some belong to a later writer, that change of
     * the manifest fails, and so none is deleted.
     */
    private void condemnStrays() {
        List<Long> owned = fibers.await(ledgers.ownedBy(name));
        if (!manifest.value().unknownAmong(owned).isEmpty()) {
            manifest.update(current -> current.withGarbage(current.unknownAmong(owned)));
        }
    }
}
