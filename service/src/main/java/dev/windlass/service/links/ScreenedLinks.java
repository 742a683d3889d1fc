package dev.windlass.service.links;

import dev.windlass.api.Rows;
import dev.windlass.components.link.LinkEnd;
import dev.windlass.server.input.IdRule;
import dev.windlass.server.input.Screen;
import dev.windlass.server.input.VerdictNote;
import dev.windlass.service.lists.AccountFilter;
import dev.windlass.service.lists.DeniedLinks;
import dev.windlass.text.Doubt;
import dev.windlass.text.Excerpts;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * The links of a batch that are rejected because they are on the deny-list, or have an id that raises a {@link Doubt}. Both rules
 * can change between retries of a batch, so their findings are stored with its verdict.
 */
public final class ScreenedLinks implements Screen.Outcome {
    private static final List<LinkEnd> ENDS = List.of(LinkEnd.values());

    private final AccountFilter.Outcome denial;
    private final int edition;
    private final BitSet keptOut;

    /** Which ids are doubtful: two bits for each row, for its src and its dst. */
    private final BitSet doubtful;

    private ScreenedLinks(AccountFilter.Outcome denial, int edition, BitSet doubtful) {
        this.edition = edition;
        this.denial = denial;
        this.doubtful = doubtful;
        keptOut = (BitSet) denial.denied().clone();
        doubtful.stream().forEach(bit -> keptOut.set(bit / ENDS.size()));
    }

    public static ScreenedLinks of(Rows links, AccountFilter denyList, IdRule ids) {
        BitSet doubtful = new BitSet();
        if (!ids.literal() && links.hasBytes()) {
            for (int row = 0; row < links.size(); row++) {
                doubtful.set(bitOf(row, LinkEnd.SRC), isRefused(links, row, LinkEnd.SRC, ids));
                doubtful.set(bitOf(row, LinkEnd.DST), isRefused(links, row, LinkEnd.DST, ids));
            }
        }
        return new ScreenedLinks(denyList.apply(links), denyList.edition(), doubtful);
    }

    /** Returns the outcome that gave a {@link #note}. */
    public static ScreenedLinks fromNote(Rows links, byte[] note) {
        return new ScreenedLinks(
                AccountFilter.fromNote(note).apply(links),
                0,
                BitSet.valueOf(VerdictNote.of(note).placeholders()));
    }

    private static boolean isRefused(Rows links, int row, LinkEnd end, IdRule ids) {
        int length = end.textLength(links, row);
        return length > 0 && ids.refuses(links.bytes(), end.textOffset(links, row), length);
    }

    private static int bitOf(int row, LinkEnd end) {
        return ENDS.size() * row + (end == LinkEnd.SRC ? 0 : 1);
    }

    @Override
    public BitSet denied() {
        return keptOut;
    }

    /**
     * Returns what is wrong with a link's ids, if anything. A denied link is reported only as denied, so that the deny-list's counts
     * add up.
     */
    @Override
    public Optional<String> flawOf(Rows links, int row) {
        return ENDS.stream()
                .filter(end -> doubtful.get(bitOf(row, end)) && !denial.denied().get(row))
                .findFirst()
                .map(end -> refusalOf(end, end.id(links, row).toString()));
    }

    private static String refusalOf(LinkEnd end, String id) {
        return "%s %s %s. If it is an account, start the cluster with --allow-id and this whole id"
                .formatted(
                        end.name().toLowerCase(Locale.ROOT),
                        Excerpts.quote(id),
                        Doubt.about(id).orElse(Doubt.PLACEHOLDER).problem());
    }

    @Override
    public List<DeniedLinks> counts() {
        return denial.counts();
    }

    @Override
    public int edition() {
        return edition;
    }

    @Override
    public byte[] note() {
        if (doubtful.isEmpty()) {
            return denial.note();
        }
        return VerdictNote.FORMAT.encode(VerdictNote.of(denial.note()).withPlaceholders(doubtful));
    }

    @Override
    public Rows allowed(Rows links) {
        if (keptOut.isEmpty()) {
            return links;
        }
        Rows allowed = new Rows(links.width(), links.size() - keptOut.cardinality());
        int from = 0;
        for (int row = keptOut.nextSetBit(0); row >= 0; row = keptOut.nextSetBit(from)) {
            allowed.addRange(links, from, row);
            from = row + 1;
        }
        allowed.addRange(links, from, links.size());
        return allowed;
    }
}
