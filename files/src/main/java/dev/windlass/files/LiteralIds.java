package dev.windlass.files;

import java.util.HashSet;
import java.util.Set;
import picocli.CommandLine.Option;

/** The options with which a user vouches for ids that raise a {@link dev.windlass.text.Doubt}. */
public final class LiteralIds {
    public static final String ALLOW_ID = "--allow-id";

    @Option(names = ALLOW_ID, paramLabel = "ID", description = "An account that looks like a mistake, as NA or 7.0.")
    private Set<String> allowed = new HashSet<>();

    /**
     * Takes accounts that look like placeholders or reformatted numbers. It is off because a NULL that is taken for an
     * account joins all its rows into one ring. Turn it on if every id is meant as it is spelled. It bears
     * on meaning, so there is no figure. See journal/decisions/files/guessing-less.md.
     */
    @Option(names = "--literal-ids", description = "Take every id as it is spelled, even NULL or 7.0.")
    private boolean all;

    boolean areGiven() {
        return all || !allowed.isEmpty();
    }

    public boolean include(String id) {
        return all || allowed.contains(id);
    }
}
