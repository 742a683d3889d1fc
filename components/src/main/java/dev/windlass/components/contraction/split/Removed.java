package dev.windlass.components.contraction.split;

import dev.windlass.api.Archive;
import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.ArchiveView;
import dev.windlass.api.Dataflow;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.api.Table;
import dev.windlass.api.TableSpec;
import dev.windlass.api.TableView;
import dev.windlass.components.contraction.removal.Cut;
import dev.windlass.components.contraction.removal.Lane;
import dev.windlass.components.contraction.removal.RemovalListener;
import dev.windlass.components.contraction.removal.Retractions;
import dev.windlass.components.contraction.store.Register;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Notes the links that retractions remove, as far as they bound, and the accounts that may be gone. It keeps those on disk until the retractions have taken effect. */
public final class Removed implements RemovalListener {
    static final int OWN = 0;
    static final int OTHER = 1;
    private static final int UNTIL = 2;

    /** In place of the other account, for one that is retracted itself. */
    static final long ITSELF = -1;

    private static final int NOTES_PER_READ = 4_096;

    /** Used notes stay in front of more than this, since the rest has to pass through the heap. */
    private static final int MOST_REWRITTEN = 1 << 15;

    private static final ArchiveSpec QUICK = new ArchiveSpec("removed-by-name", 3);
    private static final ArchiveSpec SLOW = new ArchiveSpec("removed-by-time", 3);

    /** The slot of each account that has ever been retracted, and the first {@code until} of that in each lane, or 0. */
    private static final TableSpec ACCOUNTS = new TableSpec("retracted-accounts", 3).startingEmpty();

    private final Rows quick;
    private final Rows slow;

    public Removed(LoopContext context, Effort effort) {
        quick = context.rows(QUICK.name(), QUICK.width());
        slow = context.rows(SLOW.name(), SLOW.width());
    }

    public static void declareIn(Dataflow flow) {
        flow.declare(QUICK, SLOW, ACCOUNTS);
    }

    @Override
    public void removed(Superstep step, Lane lane, long until, long own, long other) {
        unstored(lane).add(own, other, until);
    }

    /** No ring changes by such a link, but an account that has been retracted goes with its last. */
    @Override
    public void mayBeUnlinked(Superstep step, Lane lane, long until, long own) {
        if (step.table(ACCOUNTS).find(Keys.addressIndex(own)) != KeyedRows.ABSENT) {
            unstored(lane).add(own, ITSELF, until);
        }
    }

    @Override
    public void retracted(Superstep step, Lane lane, long until, long own) {
        unstored(lane).add(own, ITSELF, until);
        flag(step, lane, until, own);
    }

    @Override
    public void retractedUnseen(Superstep step, long own) {
        flag(step, Lane.QUICK, 1, own);
    }

    private static void flag(Superstep step, Lane lane, long until, long own) {
        Table accounts = step.table(ACCOUNTS);
        int row = accounts.insert(Keys.addressIndex(own));
        long first = accounts.get(row, fieldOf(lane));
        accounts.set(row, fieldOf(lane), first == 0 ? until : Math.min(first, until));
    }

    /** Comes after the last note of a superstep. */
    public void store(LoopPhase phase) {
        for (Lane lane : Lane.values()) {
            if (!unstored(lane).isEmpty()) {
                phase.archive(archiveOf(lane)).append(unstored(lane));
                unstored(lane).clear();
            }
        }
    }

    /** Tells whether all links that one cut removes beyond another have been noted. Only releases up to 0.6.0 left any out. */
    static boolean hasAllLinks(LoopPhase phase, Cut from, Cut to) {
        return Arrays.stream(Lane.values())
                .allMatch(lane -> Math.min(to.until(lane), unnoted(lane).get(phase))
                        <= Math.max(from.until(lane), Retractions.applied(phase).until(lane)));
    }

    /** Returns what one cut removes beyond another, or else more than {@code limit} of that. */
    static Rows between(LoopPhase phase, Cut from, Cut to, long limit) {
        Rows found = new Rows(QUICK.width());
        for (Lane lane : Lane.values()) {
            addBetween(phase, lane, from.until(lane), to.until(lane), limit, found);
        }
        return found;
    }

    /** Returns a lane's first {@code until} that removes anything here and has not taken effect, or else {@link Long#MAX_VALUE}. */
    static long firstUnapplied(LoopPhase phase, Lane lane) {
        long applied = Retractions.applied(phase).until(lane);
        long first = unnoted(lane).get(phase) > applied ? unnoted(lane).get(phase) : Long.MAX_VALUE;
        ArchiveView archive = phase.archive(archiveOf(lane));
        for (int from = 0; from < archive.size(); from += NOTES_PER_READ) {
            Rows notes = archive.read(from, Math.min(archive.size(), from + NOTES_PER_READ));
            first = IntStream.range(0, notes.size())
                    .mapToLong(row -> notes.get(row, UNTIL))
                    .filter(until -> until > applied)
                    .reduce(first, Math::min);
        }
        return first;
    }

    /** Tells whether a cut has retracted an account. From then on, that exists only while it has a link. */
    static boolean isRetracted(LoopPhase phase, int slot, Cut cut) {
        TableView accounts = phase.table(ACCOUNTS);
        int row = accounts.find(slot);
        return row != KeyedRows.ABSENT
                && Arrays.stream(Lane.values())
                        .anyMatch(lane -> accounts.get(row, fieldOf(lane)) != 0
                                && cut.includes(lane, accounts.get(row, fieldOf(lane))));
    }

    static IntStream retractedSlots(LoopPhase phase, Cut cut) {
        TableView accounts = phase.table(ACCOUNTS);
        return IntStream.range(0, accounts.size())
                .map(row -> (int) accounts.get(row, 0))
                .filter(slot -> isRetracted(phase, slot, cut));
    }

    /** Forgets the notes that no forest needs any more. */
    static void forgetUsed(LoopPhase phase) {
        for (Lane lane : Lane.values()) {
            long used = Math.min(
                    Retractions.applied(phase).until(lane),
                    Rebuild.isFollowing(phase) ? Rebuild.cut(phase).until(lane) : Long.MAX_VALUE);
            Archive notes = phase.archive(archiveOf(lane));
            if (notes.size() > 0 && notes.get(0, UNTIL) <= used) {
                Rows later = new Rows(QUICK.width());
                addBetween(phase, lane, used, Long.MAX_VALUE, MOST_REWRITTEN, later);
                if (later.size() <= MOST_REWRITTEN) {
                    notes.clear();
                    notes.append(later);
                }
            }
        }
    }

    private static void addBetween(LoopPhase phase, Lane lane, long after, long through, long limit, Rows out) {
        ArchiveView archive = phase.archive(archiveOf(lane));
        for (int from = 0; after < through && from < archive.size() && out.size() <= limit; from += NOTES_PER_READ) {
            Rows notes = archive.read(from, Math.min(archive.size(), from + NOTES_PER_READ));
            for (int row = 0; row < notes.size(); row++) {
                if (notes.get(row, UNTIL) > after && notes.get(row, UNTIL) <= through) {
                    out.addCopy(notes, row);
                }
            }
        }
    }

    private Rows unstored(Lane lane) {
        return lane == Lane.QUICK ? quick : slow;
    }

    private static ArchiveSpec archiveOf(Lane lane) {
        return lane == Lane.QUICK ? QUICK : SLOW;
    }

    private static int fieldOf(Lane lane) {
        return lane == Lane.QUICK ? 1 : 2;
    }

    private static Register unnoted(Lane lane) {
        return lane == Lane.QUICK ? Register.UNNOTED_QUICK : Register.UNNOTED_SLOW;
    }
}
