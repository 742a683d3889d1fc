package dev.windlass.server.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.windlass.api.Rows;
import dev.windlass.components.link.LinkEnd;
import dev.windlass.server.text.Excerpts;
import java.util.EnumSet;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Points out ids that are probably accidents. No id is reserved, so each is still read as it is spelled, but one
 * "NULL" on many rows would join all their accounts without anyone noticing.
 */
final class Doubts {
    private enum Kind {
        MISSING("(?i)null|n/?a|nan|none|nil|undefined|-|\\?|\\\\N|-?inf(inity)?|#[A-Z/0]+[!?]?", "a missing value"),
        TOTAL("(?i)(grand )?totals?:?|sum", "a row of totals"),
        REFORMATTED(
                "-?[0-9]+\\.0+|-?[0-9](\\.[0-9]+)?(E\\+|e\\+)[0-9]+|[1-9][0-9]{0,2}([,\u00a0\u202f][0-9]{3})+",
                "a number that a spreadsheet reformatted"),
        WIDE("[\uff10-\uff19]+", "a number in full-width digits"),
        CONTROL("(?s).*\\p{Cntrl}.*", "text with a control character in it"),
        COMMENTED(".*\\s#\\s.*", "an id and a comment");

        private final Pattern pattern;
        private final String words;

        Kind(String pattern, String words) {
            this.pattern = Pattern.compile(pattern);
            this.words = words;
        }
    }

    /** Matching costs more than reading a row, so past this many text ids only the short ones are looked at. */
    private static final int THOROUGH_IDS = 20_000;

    private static final int SHORT_ID_BYTES = 4;

    private final Set<Kind> unseen = EnumSet.allOf(Kind.class);
    private final Tally tally;
    private long checked;

    Doubts(Tally tally) {
        this.tally = tally;
    }

    /** Looks at the text ids of a link in the layout of {@link FileLinks}. Each kind of doubt is reported once. */
    void check(Rows links, int link) {
        check(links, link, LinkEnd.SRC);
        check(links, link, LinkEnd.DST);
    }

    private void check(Rows links, int link, LinkEnd end) {
        int length = end.textLength(links, link);
        if (length == 0 || (++checked > THOROUGH_IDS && length > SHORT_ID_BYTES)) {
            return;
        }
        String id = new String(links.bytes(), end.textOffset(links, link), length, UTF_8);
        for (Kind kind : unseen) {
            if (kind.pattern.matcher(id).matches()) {
                unseen.remove(kind);
                tally.warn(
                        FileLinks.line(links, link),
                        Excerpts.quote(id) + " looks like " + kind.words + ", but is read as an account's id");
                return;
            }
        }
    }
}
