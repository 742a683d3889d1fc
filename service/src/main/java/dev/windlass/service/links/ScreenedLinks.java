package dev.windlass.service.links;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.api.Rows;
import dev.windlass.components.link.LinkEnd;
import dev.windlass.server.input.IdRule;
import dev.windlass.server.input.Screen;
import dev.windlass.server.input.VerdictNote;
import dev.windlass.service.lists.AccountFilter;
import dev.windlass.service.lists.DeniedLinks;
import dev.windlass.text.Excerpts;
import dev.windlass.text.Placeholders;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * The links of a batch that are kept out, because they are denied or name a placeholder. Both rules can change while a
 * batch is retried, so what they found is stored with its verdict.
 */
public final class ScreenedLinks implements Screen.Outcome {
    private static final List<LinkEnd> ENDS = List.of(LinkEnd.values());

    private final AccountFilter.Outcome denial;
    private final int edition;
    private final BitSet keptOut;

    /** Two bits for each row, of its src and its dst. */
    private final BitSet placeholders;

    private ScreenedLinks(AccountFilter.Outcome denial, int edition, BitSet placeholders) {
        this.edition = edition;
        this.denial = denial;
        this.placeholders = placeholders;
        keptOut = (BitSet) denial.denied().clone();
        placeholders.stream().forEach(bit -> keptOut.set(bit / ENDS.size()));
    }

    public static ScreenedLinks of(Rows links, AccountFilter denyList, IdRule ids) {
        BitSet placeholders = new BitSet();
        if (!ids.literal() && links.hasBytes()) {
            for (int row = 0; row < links.size(); row++) {
                placeholders.set(bitOf(row, LinkEnd.SRC), isRefused(links, row, LinkEnd.SRC, ids));
                placeholders.set(bitOf(row, LinkEnd.DST), isRefused(links, row, LinkEnd.DST, ids));
            }
        }
        return new ScreenedLinks(denyList.apply(links), denyList.edition(), placeholders);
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
        return length > 0
                && Placeholders.include(links.bytes(), end.textOffset(links, row), length)
                && !ids.allowed().contains(new String(links.bytes(), end.textOffset(links, row), length, UTF_8));
    }

    private static int bitOf(int row, LinkEnd end) {
        return ENDS.size() * row + (end == LinkEnd.SRC ? 0 : 1);
    }

    @Override
    public BitSet denied() {
        return keptOut;
    }

    /** A denied link is reported as that, whatever else it names, so that the deny-list's counts add up. */
    @Override
    public Optional<String> flawOf(Rows links, int row) {
        return ENDS.stream()
                .filter(end ->
                        placeholders.get(bitOf(row, end)) && !denial.denied().get(row))
                .findFirst()
                .map(end -> "%s %s is a placeholder. If it is an account, start the cluster with --allow-id"
                        .formatted(
                                end.name().toLowerCase(Locale.ROOT),
                                Excerpts.quote(end.id(links, row).toString())));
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
        if (placeholders.isEmpty()) {
            return denial.note();
        }
        VerdictNote denied = VerdictNote.of(denial.note());
        return VerdictNote.FORMAT.encode(
                new VerdictNote(denied.accounts(), denied.prefixes(), 0, placeholders.toByteArray()));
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
