package dev.windlass.bench.check;

import dev.windlass.bench.http.Lookup;
import dev.windlass.bench.http.WindowSummary;

/** Something said about a window, kept until it can be judged. */
public sealed interface Claim {
    long window();

    /** Says who made the claim, and when. */
    String source();

    /** The counts of a window. */
    record Counts(String source, long window, WindowSummary summary) implements Claim {}

    /** The label and size of one account. */
    record Account(String source, Lookup lookup) implements Claim {
        @Override
        public long window() {
            return lookup.window();
        }
    }

    /** The labels of all accounts. */
    record Labels(String source, long window, Digest digest) implements Claim {}
}
