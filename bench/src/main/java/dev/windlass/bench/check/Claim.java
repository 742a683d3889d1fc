package dev.windlass.bench.check;

import dev.windlass.bench.http.Lookup;
import dev.windlass.bench.http.WindowSummary;
import dev.windlass.client.Link;
import dev.windlass.client.WindowReader;
import java.nio.LongBuffer;
import java.util.List;
import java.util.Objects;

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

    /**
     * The answers of many lookups, each as four numbers: the id, the label, the size and the count of tagged accounts. An account
     * that does not exist has the size 0, and no label.
     */
    record Accounts(String source, long window, LongBuffer answers) implements Claim {
        static final int FIELDS = 4;
    }

    /** The first page of the members of an account's component. */
    record Members(String source, long window, String account, int limit, WindowReader.Members page) implements Claim {}

    /** The first components in an order. */
    record Top(String source, long window, WindowReader.Order order, int limit, List<WindowReader.Component> components)
            implements Claim {}

    /** A path between two accounts of one component. */
    record Path(String source, long window, String from, String to, WindowReader.Path path) implements Claim {
        /** Returns no links for a path that was too long to list. */
        List<Link> links() {
            return Objects.requireNonNullElse(path.links(), List.of());
        }
    }

    /** The labels of all accounts. */
    record Labels(String source, long window, Digest digest) implements Claim {}
}
