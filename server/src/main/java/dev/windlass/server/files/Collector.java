package dev.windlass.server.files;

import dev.windlass.api.Rows;
import dev.windlass.server.CommandFailure;

/** Takes a file's sections in order: their links go to be sorted, and all else to the tally. */
final class Collector {
    /** A file whose first rows are all refused is being read wrongly, and the rest would only repeat the message. */
    private static final int HOPELESS_ROWS = 100;

    private final SortedLinks sorted;
    private final Tally tally;
    private final Doubts doubts;
    private boolean warnedOfComment;

    Collector(SortedLinks sorted, Tally tally) {
        this.sorted = sorted;
        this.tally = tally;
        doubts = new Doubts(tally);
    }

    void add(Section section) {
        tally.count(section.rows, section.skipped);
        int link = 0;
        for (Section.Remark remark : section.remarks) {
            link = checkIds(section.links, link, remark.line());
            tell(remark);
            if (tally.refused() == HOPELESS_ROWS && link == 0 && sorted.size() == 0) {
                tally.say("Stopped at line " + remark.line());
                throw new CommandFailure(
                        "none of its first rows is a link. Check --src, --dst, --time and --separator");
            }
        }
        checkIds(section.links, link, Long.MAX_VALUE);
        sorted.add(section.links);
    }

    /** Looks at the links from {@code first} that are above a line, and returns the one after them. */
    private int checkIds(Rows links, int first, long untilLine) {
        int link = first;
        for (; link < links.size() && FileLinks.line(links, link) < untilLine; link++) {
            doubts.check(links, link);
        }
        return link;
    }

    private void tell(Section.Remark remark) {
        if (remark.refusal()) {
            tally.refuse(remark.line(), Tally.INVALID, remark.text());
        } else if (!warnedOfComment) {
            warnedOfComment = true;
            tally.warn(remark.line(), remark.text());
        }
    }
}
