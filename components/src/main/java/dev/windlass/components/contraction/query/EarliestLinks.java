package dev.windlass.components.contraction.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.api.ArchiveView;
import dev.windlass.api.PartitionView;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.components.contraction.query.Hook.StoredLink;
import dev.windlass.components.contraction.store.Corrections;
import dev.windlass.components.contraction.store.Era;
import dev.windlass.components.contraction.store.RowSearch;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the earliest link between the accounts of each hook that an early release wrote, by applying the stored
 * {@link Corrections}.
 */
final class EarliestLinks {
    /**
     * Takes rows of (pair's key, window, one account, the other, number), and answers with each of that pair's
     * {@link Corrections}, followed by the number.
     */
    static final Query CORRECTIONS = new Query("corrections", Routing.BY_KEY, EarliestLinks::corrections);

    private static final int REQUEST_NUMBER = 4;
    private static final int ANSWER_NUMBER = Corrections.LINKS.width();

    private EarliestLinks() {}

    /**
     * Returns, for each hook, the earliest link between its two accounts. That is the hook's own link if its window has
     * no corrections.
     */
    static List<StoredLink> of(PublishedWindow window, List<Hook> hooks) {
        List<StoredLink> links = new ArrayList<>();
        Rows request = new Rows(REQUEST_NUMBER + 1, hooks.size());
        for (Hook hook : hooks) {
            StoredLink link = hook.link();
            if (hook.age() == Hook.Age.CORRECTED) {
                int row = request.add(
                        Corrections.pairKey(link.src(), link.dst()), Era.windowOf(hook.era()), link.src(), link.dst());
                request.set(row, REQUEST_NUMBER, links.size());
            }
            links.add(link);
        }
        for (Rows answer : request.isEmpty() ? List.<Rows>of() : window.ask(CORRECTIONS, request)) {
            for (int row = 0; row < answer.size(); row++) {
                int number = (int) answer.get(row, ANSWER_NUMBER);
                if (answer.get(row, Corrections.TIME) < links.get(number).time()) {
                    links.set(number, read(answer, row));
                }
            }
        }
        return links;
    }

    private static StoredLink read(Rows corrections, int row) {
        return new StoredLink(
                corrections.get(row, Corrections.SRC),
                corrections.get(row, Corrections.DST),
                corrections.get(row, Corrections.TIME),
                new String(corrections.copyBytes(row), UTF_8));
    }

    private static Rows corrections(Rows request, PartitionView state) {
        ArchiveView archive = state.archive(Corrections.LINKS);
        Rows answer = new Rows(ANSWER_NUMBER + 1);
        for (int row = 0; row < request.size(); row++) {
            addCorrections(archive, request, row, answer);
        }
        return answer;
    }

    /**
     * Adds the corrections of the pair in row {@code asked} of the request to the answer. They are sorted by pass, so
     * it searches each pass of the window that has any here.
     */
    private static void addCorrections(ArchiveView archive, Rows request, int asked, Rows answer) {
        long key = request.get(asked, 0);
        long window = request.get(asked, 1);
        int row = RowSearch.firstMatch(0, archive.size(), other -> archive.get(other, Corrections.WINDOW) >= window);
        int end =
                RowSearch.firstMatchNear(row, archive.size(), other -> archive.get(other, Corrections.WINDOW) > window);
        for (int pass = 0; row < end; pass++) {
            pass = Math.max(pass, Corrections.pass(archive.get(row, Corrections.ORDER)));
            long order = Corrections.order(pass, key);
            row = RowSearch.firstMatch(row, end, other -> archive.get(other, Corrections.ORDER) >= order);
            for (; row < end && archive.get(row, Corrections.ORDER) == order; row++) {
                long src = archive.get(row, Corrections.SRC);
                long dst = archive.get(row, Corrections.DST);
                if (Corrections.isSamePair(request.get(asked, 2), request.get(asked, 3), src, dst)) {
                    answer.set(
                            answer.addCopy(archive.read(row, row + 1), 0),
                            ANSWER_NUMBER,
                            request.get(asked, REQUEST_NUMBER));
                }
            }
        }
    }
}
