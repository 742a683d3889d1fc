package dev.windlass.components.contraction.query;

import dev.windlass.api.KeyedRows;
import dev.windlass.api.Keys;
import dev.windlass.api.PartitionView;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.api.TableView;
import dev.windlass.components.common.AccountLayout;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.Nodes;
import dev.windlass.components.contraction.store.Pieces;
import dev.windlass.components.contraction.store.PiecesView;
import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import dev.windlass.components.read.Labels;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Lists the accounts that a window's retractions have split off: those of the {@link Pieces} that have not ended up in
 * the same ring as most of their old one. It also lists the accounts that are gone.
 */
final class WindowSplits implements Iterator<Labels> {
    /**
     * Takes a partition and an offset, and answers with a page of pieces. A row has the id of the piece's root, and the
     * fields below. A last row has the next offset, or 0.
     */
    static final Query PIECES = new Query("page-of-pieces", Routing.BY_ADDRESS, WindowSplits::pieces);

    /**
     * The field with the address of the piece's root, or {@link Pieces#NO_HEIR} for an account that is still gone when
     * the window ends.
     */
    private static final int ROOT = 1;

    private static final int OLD_ROOT = 2;
    private static final int STATE = 3;
    private static final int IS_MEMBER = 4;
    private static final int PAGE_PIECES = 4_096;

    private final PublishedWindow window;
    private final Function<long[], AccountId[]> labelsAt;
    private final MemberWalk walk;
    private final Heirs inheritance;
    private AccountId[] labels = {};
    private int partition;
    private int offset;

    WindowSplits(PublishedWindow window, Function<long[], AccountId[]> labelsAt, Heirs inheritance) {
        this.window = window;
        this.labelsAt = labelsAt;
        this.walk = new MemberWalk(window);
        this.inheritance = inheritance;
    }

    @Override
    public boolean hasNext() {
        return partition < window.partitions() || !walk.isDone();
    }

    @Override
    public Labels next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        Page page = new Page();
        if (walk.isDone()) {
            open(nextPieces(), page);
        } else {
            walk.round((member, number) -> page.add(member, labels[number]));
        }
        return new Labels(page.accounts, page.labels, page.sizes.build().toArray());
    }

    private Rows nextPieces() {
        Rows request = new Rows(1);
        request.add(Keys.address(partition, offset));
        Rows pieces = window.ask(PIECES, request).getFirst();
        offset = (int) pieces.get(pieces.size() - 1, 0);
        partition += offset == 0 ? 1 : 0;
        pieces.truncate(pieces.size() - 1);
        return pieces;
    }

    private void open(Rows pieces, Page page) {
        List<Long> oldRoots = IntStream.range(0, pieces.size())
                .mapToObj(row -> pieces.get(row, OLD_ROOT))
                .distinct()
                .toList();
        Map<Long, Long> heirs = inheritance.of(oldRoots);
        long[] asked = LongStream.concat(
                        IntStream.range(0, pieces.size()).mapToLong(row -> pieces.get(row, ROOT)),
                        heirs.values().stream().mapToLong(Long::longValue))
                .filter(address -> address != Pieces.NO_HEIR)
                .sorted()
                .distinct()
                .toArray();
        labels = labelsAt.apply(asked);
        for (int row = 0; row < pieces.size(); row++) {
            int own = Arrays.binarySearch(asked, pieces.get(row, ROOT));
            int heir = Arrays.binarySearch(asked, Objects.requireNonNull(heirs.get(pieces.get(row, OLD_ROOT))));
            if (own < 0) {
                page.add(AccountId.read(pieces, row, 0), null);
            } else if (heir < 0 || !labels[own].equals(labels[heir])) {
                list(pieces, row, own, page);
            }
        }
    }

    private void list(Rows pieces, int row, int label, Page page) {
        if (pieces.get(row, IS_MEMBER) != 0) {
            page.add(AccountId.read(pieces, row, 0), labels[label]);
        }
        long state = pieces.get(row, STATE);
        if (Forest.sizeIn(state) > 1) {
            long newestGroup = Keys.address(Keys.addressPartition(pieces.get(row, ROOT)), Forest.reference(state));
            walk.add(new Branch(Branch.Kind.GROUPS, newestGroup, Forest.sizeIn(state)), label);
        }
    }

    private static Rows pieces(Rows request, PartitionView state) {
        TableView accounts = state.table(Forest.ACCOUNTS);
        PiecesView pieces = PiecesView.pieces(state);
        Rows answer = new Rows(IS_MEMBER + 1);
        int piece = Keys.addressIndex(request.get(0, 0));
        for (; piece < pieces.size() && answer.size() < PAGE_PIECES; piece++) {
            if (!pieces.holds(piece)) {
                continue;
            }
            long key = pieces.get(piece, 0);
            int row = AccountLayout.addKey(accounts, Pieces.indexIn(key), answer);
            int root = Pieces.nodeOf(accounts, key);
            answer.set(row, ROOT, root == KeyedRows.ABSENT ? Pieces.NO_HEIR : Keys.address(state.partition(), root));
            answer.set(row, OLD_ROOT, pieces.get(piece, Pieces.OLD_ROOT));
            answer.set(row, STATE, pieces.get(piece, Pieces.STATE));
            answer.set(row, IS_MEMBER, root == KeyedRows.ABSENT || Nodes.isEmpty(accounts, root) ? 0 : 1);
        }
        answer.add(piece < pieces.size() ? piece : 0);
        return answer;
    }

    private static final class Page {
        final AccountIds accounts = new AccountIds();
        final AccountIds labels = new AccountIds();
        final LongStream.Builder sizes = LongStream.builder();

        void add(AccountId account, @Nullable AccountId label) {
            accounts.add(account);
            labels.add(label == null ? account : label);
            sizes.add(label == null ? 0 : 1);
        }
    }
}
