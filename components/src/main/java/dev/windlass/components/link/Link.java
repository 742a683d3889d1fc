package dev.windlass.components.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.api.Format;
import dev.windlass.api.RowView;
import dev.windlass.api.Rows;

/**
 * A link between two accounts, as a client sent it.
 *
 * @param time milliseconds since 1970
 * @param kind what links them, such as {@code card}, or else empty
 */
public record Link(AccountId src, AccountId dst, long time, String kind) {
    /** Stores a link as {@link LinkRows} describes. */
    public static final Format<Link> FORMAT = new Format<>() {
        @Override
        public int width() {
            return LinkRows.WIDTH;
        }

        @Override
        public Link read(RowView rows, int row) {
            return new Link(
                    LinkEnd.SRC.id(rows, row),
                    LinkEnd.DST.id(rows, row),
                    LinkRows.time(rows, row),
                    new String(rows.bytes(), LinkRows.kindOffset(rows, row), LinkRows.kindLength(rows, row), UTF_8));
        }

        @Override
        public void write(Link link, Rows out) {
            byte[] kind = Spelling.encode("kind", link.kind);
            Spelling.checkText("kind", kind, 0, kind.length, LinkRows.MAX_KIND_BYTES);
            byte[] src = link.src.text();
            byte[] dst = link.dst.text();
            out.add(link.time, link.src.key(), link.dst.key());
            LinkRows.appendTexts(out, src, 0, src.length, dst, 0, dst.length, kind, 0, kind.length);
        }
    };
}
