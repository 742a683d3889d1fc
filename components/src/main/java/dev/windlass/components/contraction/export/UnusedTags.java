package dev.windlass.components.contraction.export;

import dev.windlass.api.Keys;
import dev.windlass.api.LoopContext;
import dev.windlass.api.PartitionView;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Query;
import dev.windlass.api.Routing;
import dev.windlass.api.Rows;
import dev.windlass.components.contraction.export.GraphExport.TagMark;
import dev.windlass.components.contraction.tags.TagBook;
import dev.windlass.components.contraction.tags.TagRows;
import dev.windlass.components.contraction.tags.UnusedRemovals;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Lists the {@link UnusedRemovals} that no later change has replaced. */
final class UnusedTags {
    /** Reads a page of removals, as {@link TagRows}. */
    static final Query PAGE = new Query("export-unused-removals", Routing.BY_ADDRESS, UnusedTags::page);

    /** Returns those of some removals that still hold. Each has its account's key in field 0 too. */
    static final Query LASTING = new Query("export-lasting-removals", Routing.BY_KEY, UnusedTags::lasting);

    private UnusedTags() {}

    static void read(PublishedWindow window, Consumer<List<TagMark>> pages) {
        Pages.forEach(window, PAGE, Keys.address(LoopContext.ORDERED_PARTITION, 0), page -> {
            IntStream.range(0, page.size()).forEach(row -> page.set(row, 0, page.get(row, TagRows.ACCOUNT)));
            for (Rows lasting : page.isEmpty() ? List.<Rows>of() : window.ask(LASTING, page)) {
                pages.accept(IntStream.range(0, lasting.size())
                        .mapToObj(row -> new TagMark(
                                TagRows.account(lasting, row), TagRows.name(lasting, row), /* added= */ false))
                        .toList());
            }
        });
    }

    private static Rows page(Rows request, PartitionView state) {
        Rows page = new Rows(Pages.WIDTH);
        return Pages.end(page, UnusedRemovals.read(state, Pages.startOf(request), Pages.ROWS, page));
    }

    private static Rows lasting(Rows removals, PartitionView state) {
        TagBook book = new TagBook(state);
        Rows answer = new Rows(removals.width());
        IntStream.range(0, removals.size())
                .filter(row -> UnusedRemovals.isLastChange(state, book, removals, row))
                .forEach(row -> answer.addCopy(removals, row));
        return answer;
    }
}
