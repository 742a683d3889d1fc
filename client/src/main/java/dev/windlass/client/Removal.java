package dev.windlass.client;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What a retraction takes back. It holds at most 100,000 accounts and pairs in all. */
public final class Removal {
    private final SortedMap<String, Object> fields;

    /** The links between two accounts, either way round. A null kind stands for all. */
    public record Pair(String src, String dst, @Nullable String kind) {
        public Pair(String src, String dst) {
            this(src, dst, null);
        }
    }

    private Removal(Map<String, Object> fields) {
        this.fields = new TreeMap<>(fields);
    }

    /** Matches every link that names one of them. */
    public static Removal ofAccounts(Collection<String> accounts) {
        return new Removal(Map.of("accounts", List.copyOf(accounts)));
    }

    public static Removal ofLinks(Collection<Pair> pairs) {
        return new Removal(Map.of()).andLinks(pairs);
    }

    /** Matches every distinct link whose sightings all lie from one time up to, but not including, another. */
    public static Removal ofSeen(long from, long to) {
        return new Removal(Map.of("seen", new Retraction.Seen(from, to)));
    }

    /**
     * Like {@link #ofSeen(long, long)}, for times as text, in milliseconds or in RFC 3339. The cluster never
     * suspects the latter of a mistaken unit.
     */
    public static Removal ofSeen(String from, String to) {
        return new Removal(Map.of("seen", new TreeMap<>(Map.of("from", timeOf(from), "to", timeOf(to)))));
    }

    private static Object timeOf(String text) {
        return text.contains(":") ? text : Long.valueOf(text);
    }

    /** Returns a removal that also matches these pairs, in place of any pairs that this one has. */
    public Removal andLinks(Collection<Pair> pairs) {
        return with("links", List.copyOf(pairs));
    }

    /** Limits {@link #ofSeen} to one kind. */
    public Removal withKind(String kind) {
        return with("kind", kind);
    }

    /** Gives a reason of up to 2,000 bytes, which the cluster keeps for good. */
    public Removal because(String reason) {
        return with("reason", reason);
    }

    /**
     * Returns this removal with the {@code until} that it had in the cluster that was backed up. That makes a retraction again which came
     * after the backup, and goes only with a replay.
     */
    public Removal until(long time) {
        return with("until", time);
    }

    Map<String, Object> fields() {
        return fields;
    }

    private Removal with(String name, Object value) {
        Removal more = new Removal(fields);
        more.fields.put(name, value);
        return more;
    }
}
