package dev.windlass.bench.load;

import dev.windlass.traffic.Ids;

/** How account ids are written. */
public enum Spelling {
    INTEGER,
    TEXT;

    public String spell(long id) {
        return this == TEXT ? Ids.text(id) : Long.toString(id);
    }

    /** Throws {@link IllegalArgumentException} if the text is no id in this spelling. */
    public long parse(String id) {
        return this == TEXT ? Ids.parseText(id) : Long.parseLong(id);
    }
}
