package dev.windlass.files;

import org.apache.commons.lang3.StringUtils;

/** Whole lines of a file. A line ends in LF, CR or both. */
record Lines(long firstLine, String text) {
    private static final String[] ESCAPED = {"\\\\", "\\\""};
    private static final String[] AS_IN_RFC_4180 = {"\\", "\"\""};

    /** Returns the number of the line after these. */
    long nextLine() {
        long line = firstLine;
        for (int at = text.indexOf('\n'); at >= 0; at = text.indexOf('\n', at + 1)) {
            line++;
        }
        for (int at = text.indexOf('\r'); at >= 0; at = text.indexOf('\r', at + 1)) {
            line += text.startsWith("\n", at + 1) ? 0 : 1;
        }
        return line;
    }

    /** Leaves out the lines before one. */
    Lines from(long line) {
        int start = 0;
        for (long skipped = firstLine; skipped < line; start++) {
            char c = text.charAt(start);
            skipped += c == '\n' || (c == '\r' && !text.startsWith("\n", start + 1)) ? 1 : 0;
        }
        return new Lines(line, text.substring(start));
    }

    /** Respells the backslash escapes of separated values. */
    Lines unescaped() {
        return new Lines(firstLine, StringUtils.replaceEach(text, ESCAPED, AS_IN_RFC_4180));
    }

    Lines followedBy(Lines next) {
        return new Lines(firstLine, text + next.text);
    }
}
