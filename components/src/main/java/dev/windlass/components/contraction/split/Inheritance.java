package dev.windlass.components.contraction.split;

import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.Channel;
import dev.windlass.api.Finish;
import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.Loop;
import dev.windlass.api.LoopContext;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Rows;
import dev.windlass.api.Superstep;
import dev.windlass.api.Table;
import dev.windlass.api.TableView;
import dev.windlass.components.common.AccountLayout;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.Pieces;
import dev.windlass.components.contraction.store.SortedRows;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Records how rings have split in a window: the {@link Pieces} of each old ring, and its <em>heir</em>, the largest piece. That
 * takes one stage, or several whose pieces come in the order of their keys.
 */
final class Inheritance {
    /**
     * Reports a piece to its owner. A row has the address of the piece's root or of an account that is gone, 1 for the latter, and
     * the old root's address.
     */
    static final Channel PIECES = Channel.byAddress("new-pieces", 3);

    /**
     * Tells an old root of its largest piece in one partition, which <em>claims</em> to be its heir. A row has the old root's
     * address, and the piece's address and size.
     */
    static final Channel CLAIMS = Channel.byAddress("claims", 3).asTrailing();

    private static final int HEIR = 1;
    private static final int SIZE = 2;

    private final int partition;

    /** For each old root of this partition, the largest piece that has been reported so far. */
    private final KeyedRows heirs;

    Inheritance(LoopContext context) {
        partition = context.partition();
        heirs = context.keyedRows("heirs", SIZE + 1);
    }

    static void announce(Superstep step, long piece, boolean gone, long oldRoot) {
        step.outbox(PIECES).send(piece, gone ? 1 : 0, oldRoot);
    }

    static void begin(LoopPhase phase) {
        phase.archive(Pieces.PIECES).clear();
        phase.archive(Pieces.HEIRS).clear();
    }

    /**
     * Returns a stage that stores pieces, and must run in the forest that has them. {@code entry} runs in its first
     * superstep, and has to {@linkplain #announce announce} each piece at least once.
     */
    Loop stage(Consumer<Superstep> entry) {
        return stage(Pieces.PIECES, entry);
    }

    Loop stage(ArchiveSpec pieces, Consumer<Superstep> entry) {
        return new Loop() {
            @Override
            public void entry(Superstep step) {
                entry.accept(step);
            }

            @Override
            public void step(Superstep step) {
                hearClaims(step);
                storeAndClaim(step, pieces);
            }

            @Override
            public void finish(Finish finish) {
                hearClaims(finish);
            }
        };
    }

    /**
     * Moves the candidates for old rings' largest pieces that have been received so far from the heap to an archive.
     */
    void keepClaims(LoopPhase phase, ArchiveSpec spec) {
        phase.archive(spec).append(heirs.rows());
        heirs.clear();
    }

    /**
     * Merges the {@link #CLAIMS} received so far into the table {@code best}, which keeps each old ring's largest
     * piece, and then forgets them. Claims to a root that has no row in the table are dropped.
     */
    void moveClaimsTo(Table best) {
        for (int claim = 0; claim < heirs.size(); claim++) {
            int row = best.find(heirs.get(claim, 0));
            if (row != KeyedRows.ABSENT && heirs.get(claim, SIZE) > best.get(row, SIZE)) {
                best.setPair(row, HEIR, heirs.get(claim, HEIR), heirs.get(claim, SIZE));
            }
        }
        heirs.clear();
    }

    /**
     * Loads the candidates for old rings' largest pieces back into the heap, from the given rows of a table that
     * {@link #moveClaimsTo} has filled.
     */
    void takeClaims(TableView best, IntStream rows) {
        rows.forEach(row -> claim(heirs, best.get(row, 0), best.get(row, HEIR), best.get(row, SIZE)));
    }

    /**
     * Handles an old root whose ring has been merged into another since its largest piece was stored. It offers that
     * piece to {@code root}, the root of the merged ring, as a candidate for that ring's largest.
     */
    void passOn(Superstep step, SortedRows early, int node, long root) {
        int row = early.find(node);
        step.outbox(CLAIMS)
                .send(root, early.rows().get(row, Pieces.HEIR), early.rows().get(row, Pieces.HEIR_SIZE));
        int own = heirs.insert(Keys.address(partition, node));
        heirs.set(own, HEIR, root);
        heirs.set(own, SIZE, Pieces.ATTACHED);
    }

    /**
     * Compares each old ring's largest piece as stored before the rebuild's switch with the candidates received now,
     * and keeps the larger. A piece that has grown since it was stored is among those candidates.
     */
    void weighEarly(SortedRows early) {
        for (long root : sortedKeys(heirs)) {
            int row = early.find(Keys.addressIndex(root));
            if (row != Forest.NONE && heirs.get(heirs.find(root), SIZE) != Pieces.ATTACHED) {
                claim(
                        heirs,
                        root,
                        early.rows().get(row, Pieces.HEIR),
                        early.rows().get(row, Pieces.HEIR_SIZE));
            }
        }
    }

    /**
     * Stores each old ring's heir, its largest piece. {@code old} is the forest that had the old roots when the window
     * began. A root for which {@code goesOn} is true keeps its ring, and gets no heir.
     */
    void end(LoopPhase old, IntPredicate goesOn) {
        old.archive(Pieces.HEIRS).append(heirsOf(heirs, old, old.tableBefore(Forest.ACCOUNTS), goesOn));
        heirs.clear();
    }

    /**
     * Returns rows of {@link Pieces#HEIRS} that name each old ring's largest piece. An old root that is no root in
     * {@code accounts} gets no label.
     */
    static Rows heirsOf(KeyedRows claims, LoopPhase old, TableView accounts, IntPredicate goesOn) {
        Rows rows = new Rows(Pieces.HEIRS.width(), claims.size());
        for (long root : sortedKeys(claims)) {
            int node = Keys.addressIndex(root);
            if (goesOn.test(node)) {
                continue;
            }
            int best = claims.find(root);
            int row = Forest.isRoot(accounts, node)
                    ? Forest.LAYOUT.addLabel(accounts, old.table(AccountLayout.LABEL_TEXTS), node, rows)
                    : rows.add();
            rows.set(row, Pieces.LABEL, rows.get(row, 0));
            rows.set(row, 0, node);
            rows.set(row, Pieces.HEIR_SIZE, claims.get(best, SIZE));
            rows.set(row, Pieces.HEIR, claims.get(best, SIZE) == 0 ? Pieces.NO_HEIR : claims.get(best, HEIR));
        }
        return rows;
    }

    private void hearClaims(LoopPhase phase) {
        for (Rows claims : phase.inbox(CLAIMS)) {
            for (int row = 0; row < claims.size(); row++) {
                claim(heirs, claims.get(row, 0), claims.get(row, HEIR), claims.get(row, SIZE));
            }
        }
    }

    private void storeAndClaim(Superstep step, ArchiveSpec spec) {
        KeyedRows pieces = new KeyedRows(2);
        for (Rows batch : step.inbox(PIECES)) {
            for (int row = 0; row < batch.size(); row++) {
                pieces.set(
                        pieces.insert(Pieces.key(Keys.addressIndex(batch.get(row, 0)), batch.get(row, 1) != 0)),
                        1,
                        batch.get(row, 2));
            }
        }
        TableView accounts = step.table(Forest.ACCOUNTS);
        Rows rows = new Rows(Pieces.PIECES.width(), pieces.size());
        KeyedRows claims = new KeyedRows(CLAIMS.width());
        for (long key : sortedKeys(pieces)) {
            long oldRoot = pieces.get(pieces.find(key), 1);
            long state = Pieces.isGone(key) ? Forest.ALONE : Forest.state(accounts, Pieces.indexIn(key));
            rows.add(key, oldRoot, state);
            claim(
                    claims,
                    oldRoot,
                    Keys.address(partition, Pieces.indexIn(key)),
                    Pieces.isGone(key) ? 0 : Forest.sizeIn(state));
        }
        step.archive(spec).append(rows);
        for (int row = 0; row < claims.size(); row++) {
            step.outbox(CLAIMS).sendCopy(claims, row);
        }
    }

    private static void claim(KeyedRows claims, long oldRoot, long piece, long size) {
        int row = claims.insert(oldRoot);
        if (size > claims.get(row, SIZE)) {
            claims.set(row, HEIR, piece);
            claims.set(row, SIZE, size);
        }
    }

    static long[] sortedKeys(KeyedRows rows) {
        return IntStream.range(0, rows.size())
                .mapToLong(row -> rows.get(row, 0))
                .sorted()
                .toArray();
    }
}
