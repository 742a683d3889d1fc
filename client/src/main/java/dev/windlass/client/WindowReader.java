package dev.windlass.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads one published window, and only that one, so its answers agree with each other. Any thread may call it.
 *
 * <p>An export holds a connection until it is closed. If its node fails part way, reading throws an {@link
 * java.io.IOException} (unchecked, from a {@link Stream}) and the export has to be started again: it never just ends.
 */
public final class WindowReader {
    private static final int MAX_LOOKUP = 100_000;

    /** The extra time allowed for a search's reply, since a search may read millions of links. */
    private static final Duration SEARCH_TIME = Duration.ofSeconds(10);

    /** The extra time allowed for a preview's reply, since a preview reads all links of the accounts that it names. */
    private static final Duration PREVIEW_TIME = Duration.ofMinutes(2);

    private static final long SLOW_COUNT_LINKS_PER_SECOND = 500_000;

    /**
     * An account's component. An account that no link has named has a null label and the size 0.
     *
     * @param tags how many accounts of the component have each tag, without the zeros
     * @param full whether it has had more neighbours than its cap allows, so that its new links make no rings
     */
    public record Account(String account, @Nullable String label, long size, Map<String, Long> tags, boolean full) {
        public Account(String account, @Nullable String label, long size, Map<String, Long> tags) {
            this(account, label, size, tags, /* full= */ false);
        }

        public Account(String account, @Nullable String label, long size) {
            this(account, label, size, Map.of());
        }
    }

    /** One page of a component's members. After the last page, {@code next} is null. */
    public record Members(
            String label,
            long size,
            List<String> members,
            @Nullable String next) {}

    /**
     * One page of an account's links. After the last page, {@code next} is null.
     *
     * @param complete false if the cluster took links before it began to keep them, as an upgraded one has
     */
    public record AccountLinks(
            List<DistinctLink> links, @Nullable String next, boolean complete) {}

    /**
     * A pair of accounts and a kind, with its first and last sighting. {@code src} is the account that was asked about.
     *
     * @param kind empty if none was sent
     * @param lastTime may be null in any window but the latest
     * @param binds false if its kind or a cap keeps it from putting its accounts into one ring
     */
    public record DistinctLink(
            String src,
            String dst,
            String kind,
            long time,
            @Nullable Long lastTime,
            Boolean binds) {
        /** A node omits {@code binds} from its JSON if it is true, so null becomes true. */
        public DistinctLink {
            binds = Objects.requireNonNullElse(binds, true);
        }

        public DistinctLink(String src, String dst, String kind, long time, @Nullable Long lastTime) {
            this(src, dst, kind, time, lastTime, /* binds= */ true);
        }
    }

    /** An account that has had more neighbours than its cap allows, and the first window in which it had. */
    public record FullAccount(String account, long window) {}

    /** A component, with how many accounts it gained in this window, and how many have each tag. */
    public record Component(String label, long size, long growth, Map<String, Long> tags) {
        public Component(String label, long size, long growth) {
            this(label, size, growth, Map.of());
        }
    }

    /**
     * A path between two accounts, made of the links that first joined their rings. The two were not connected until the newest of
     * those.
     *
     * @param links null if the path found has over 10,000 links
     * @param earliest whether each link is known to be the earliest that joined its two sides, as it is unless a release before
     *     0.3.0 published its window
     * @param unseen those of the two accounts that do not exist in the window, and so are connected to nothing
     */
    public record Path(boolean connected, @Nullable List<Link> links, boolean earliest, List<String> unseen) {
        public Path {
            unseen = Objects.requireNonNullElse(unseen, List.of());
        }

        public Path(boolean connected, @Nullable List<Link> links, boolean earliest) {
            this(connected, links, earliest, List.of());
        }
    }

    /**
     * A path with the fewest links between two accounts.
     *
     * @param connected whether the links that the search followed connect the two, even if they are in different components. This
     *     and {@code links} are null if the search gave up, which it does with over 100,000 accounts or a million links in reach, or
     *     after 1,000 hops.
     * @param unseen those of the two accounts that do not exist in the window
     */
    public record ShortestPath(
            @Nullable Boolean connected, @Nullable List<FoundLink> links, List<String> unseen) {
        public ShortestPath {
            unseen = Objects.requireNonNullElse(unseen, List.of());
        }
    }

    /**
     * How a component came to be. Wherever components merged, it follows the largest of them back.
     *
     * @param formedWindow when the first account of that line appeared, or null for a component of one, and where retractions have
     *     left that unknown
     * @param merges by the time of their links, newest first
     * @param more whether older merges were left out
     * @param earliest as for a {@link Path}
     */
    public record History(
            String label,
            long size,
            @Nullable Long formedWindow,
            List<Arrival> merges,
            boolean more,
            boolean earliest) {}

    /**
     * A component of the window before or a new account that joined another, and the link by which it joined.
     *
     * @param size how many of its accounts are left in it, or null if retractions may have taken some and it is too large to count
     */
    public record Arrival(
            long window, String label, @Nullable Long size, Link link) {}

    /** An account and the smallest id in its component. */
    public record Label(String account, String label) {}

    /** A label of the previous window that is no longer one, or a new account, with its label and size now. */
    public record Merge(String oldLabel, String label, long size) {}

    /** An account to which a retraction has given another label than the merges do, or none if it is gone. */
    public record Split(String account, @Nullable String label) {}

    /** How many of a window's links name an account. */
    public record Busy(String account, long links) {}

    /** What makes a component one of the top. */
    public enum Order {
        SIZE,
        GROWTH
    }

    /** What can be exported as CSV. */
    public enum Export {
        /** {@code account,label} for every account. */
        LABELS,
        /** {@code old_label,label,size} for each change since the previous window. */
        MERGES,
        /** The same, also in a window that has retractions, for a reader that applies the splits too. */
        MERGES_BEFORE_SPLITS,
        /** {@code account,label} for each change that is left after the merges. */
        SPLITS,
        /** {@code src,dst,time,kind} for each of this window's accepted links. */
        LINKS,
        /** A row {@code account,window} for each account that has exceeded its cap, with the window in which it did. */
        FULL_ACCOUNTS,
        /** The same for each account that may have been full in other windows in the cluster that was backed up. */
        DOUBTFUL_ACCOUNTS
    }

    private record Results(List<Account> results) {}

    private record Components(List<Component> components) {}

    private record TagNames(List<String> tags) {}

    private record Busiest(List<Busy> accounts) {}

    private final Transport transport;
    private final Window summary;

    WindowReader(Transport transport, Window summary) {
        this.transport = transport;
        this.summary = summary;
    }

    public Window summary() {
        return summary;
    }

    /** Returns an account's component, or nothing if no link had named it by this window. */
    public Optional<Account> account(String id) {
        return Optional.of(lookup(List.of(id)).getFirst()).filter(account -> account.label() != null);
    }

    /** Returns the component of each of any number of accounts, in the order asked. */
    public List<Account> lookup(List<String> ids) {
        List<Account> accounts = new ArrayList<>(ids.size());
        for (int from = 0; from < ids.size(); from += MAX_LOOKUP) {
            List<String> some = ids.subList(from, Math.min(ids.size(), from + MAX_LOOKUP));
            accounts.addAll(read(Call.postJson("/v1/lookup", Map.of("accounts", some)), Results.class)
                    .results());
        }
        return accounts;
    }

    /**
     * Returns a page of the component of any member. An unseen account is a 404.
     *
     * @param cursor null for the first page, and then the previous page's {@code next}
     */
    public Members members(String id, int limit, @Nullable String cursor) {
        return read(aboutComponent(id, "members").with("limit", limit).with("cursor", cursor), Members.class);
    }

    /**
     * Returns a page of an account's distinct links. An unseen account is a 404.
     *
     * @param kind null for all kinds, and empty for the links without one
     * @param cursor null for the first page, and then the previous page's {@code next}
     */
    public AccountLinks linksOf(String id, @Nullable String kind, int limit, @Nullable String cursor) {
        Call call = Call.get("/v1/account-links").with("account", id).with("kind", kind);
        return read(call.with("limit", limit).with("cursor", cursor), AccountLinks.class);
    }

    /** Like {@link #members}, with only those that have a tag. A page may be short, or empty, although more follow. */
    public Members membersWithTag(String id, String tag, int limit, @Nullable String cursor) {
        return read(
                aboutComponent(id, "members")
                        .with("tag", tag)
                        .with("limit", limit)
                        .with("cursor", cursor),
                Members.class);
    }

    /** Returns merges into the component of any member, from its latest windows. An unseen account is a 404. */
    public History history(String id, int limit) {
        return read(aboutComponent(id, "history").with("limit", limit), History.class);
    }

    /** Returns the first components in an order, among those of at most {@code maxSize} accounts if that is given. */
    public List<Component> top(Order order, int limit, @Nullable Long maxSize) {
        return top(order.name().toLowerCase(Locale.ROOT), limit, maxSize);
    }

    /** Like {@link #top}, for the components in which most accounts have a tag. */
    public List<Component> topByTag(String tag, int limit, @Nullable Long maxSize) {
        return top("tag:" + tag, limit, maxSize);
    }

    /** Returns the names of the tags that have been used up to this window. */
    public List<String> tags() {
        return read(Call.get("/v1/tags"), TagNames.class).tags();
    }

    private List<Component> top(String by, int limit, @Nullable Long maxSize) {
        Call call = Call.get("/v1/components").with("by", by);
        return read(call.with("limit", limit).with("max_size", maxSize), Components.class)
                .components();
    }

    public Path path(String from, String to) {
        return read(Call.get("/v1/path").with("from", from).with("to", to), Path.class);
    }

    /**
     * Finds a path with the fewest links. It uses the kinds and the maximum degree of {@code search}, but not its hops or limit. The
     * path's two ends may have any degree.
     */
    public ShortestPath shortestPath(String from, String to, Search search) {
        Call call = Call.get("/v1/path").with("from", from).with("to", to).with("shortest", true);
        return read(search.following(call).taking(SEARCH_TIME), ShortestPath.class);
    }

    /** Searches outwards from an account, over links whether they bind or not. An unseen account is a 404. */
    public Near near(String id, Search search) {
        Call call = Call.get("/v1/near").with("account", id).with("hops", search.hops());
        return read(search.following(call).with("limit", search.limit()).taking(SEARCH_TIME), Near.class);
    }

    /** Tells what a retraction of accounts and pairs would do to this window. It changes nothing, and ignores pending retractions. */
    public Preview preview(Removal removal) {
        return read(Call.postJson("/v1/retractions/preview", removal.fields()).taking(PREVIEW_TIME), Preview.class);
    }

    /** Returns the accounts that most of this window's links name. The node reads all its links, which takes seconds. */
    public List<Busy> busiest(int limit) {
        Call call = Call.get("/v1/windows/" + summary.window() + "/busiest")
                .with("limit", limit)
                .taking(Duration.ofSeconds(summary.links() / SLOW_COUNT_LINKS_PER_SECOND));
        return transport.json(call, Busiest.class).accounts();
    }

    /** Streams every account's label, in any order. */
    public Stream<Label> labels() {
        return rows(Export.LABELS).map(row -> new Label(row.getField(0), row.getField(1)));
    }

    /** Streams the accounts that have exceeded their caps, in any order. A cluster without caps has none. */
    public Stream<FullAccount> fullAccounts() {
        return rows(Export.FULL_ACCOUNTS).map(row -> new FullAccount(row.getField(0), Long.parseLong(row.getField(1))));
    }

    /** Streams the changes that turn the previous window's labels into this one's. In a window with retractions it is a 409. */
    public Stream<Merge> merges() {
        return rows(Export.MERGES).map(WindowReader::mergeOf);
    }

    /** Like {@link #merges}, in any window, for a reader that then applies {@link #splits}. */
    public Stream<Merge> mergesBeforeSplits() {
        return rows(Export.MERGES_BEFORE_SPLITS).map(WindowReader::mergeOf);
    }

    /** Streams the changes that are left after the merges. Only a window with retractions has any. */
    public Stream<Split> splits() {
        return summary.retractions() == 0
                ? Stream.empty()
                : rows(Export.SPLITS)
                        .map(row -> new Split(row.getField(0), row.getField(1).isEmpty() ? null : row.getField(1)));
    }

    private static Merge mergeOf(CsvRecord row) {
        return new Merge(row.getField(0), row.getField(1), Long.parseLong(row.getField(2)));
    }

    /** Streams this window's accepted links, in any order. */
    public Stream<Link> links() {
        return linksIn(csv(Export.LINKS));
    }

    static Stream<Link> linksIn(InputStream export) {
        return rows(export)
                .map(row -> new Link(
                        row.getField(0),
                        row.getField(1),
                        Long.parseLong(row.getField(2)),
                        row.getField(3).isEmpty() ? null : row.getField(3)));
    }

    /** Returns an export as the node sends it, with its header. */
    public InputStream csv(Export export) {
        String window = "/v1/windows/" + summary.window();
        return transport.export(
                switch (export) {
                    case LABELS -> Call.get("/v1/labels").with("window", summary.window());
                    case FULL_ACCOUNTS -> Call.get("/v1/full-accounts").with("window", summary.window());
                    case DOUBTFUL_ACCOUNTS ->
                        Call.get("/v1/full-accounts")
                                .with("window", summary.window())
                                .with("in_doubt", true);
                    case MERGES -> Call.get(window + "/merges");
                    case MERGES_BEFORE_SPLITS ->
                        Call.get(window + "/merges").with("splits", summary.retractions() == 0 ? null : "known");
                    case SPLITS -> Call.get(window + "/splits");
                    case LINKS -> Call.get(window + "/links");
                });
    }

    /** Returns every account's label as a Parquet file, with the text columns {@code account} and {@code label}. */
    public InputStream labelsAsParquet() {
        return transport.export(
                Call.get("/v1/labels").with("window", summary.window()).with("format", "parquet"));
    }

    /**
     * Returns share number {@code part} of {@code parts} of a table of {@code windlass export}, as a Parquet file. The tables are
     * {@code links}, {@code accounts}, {@code tags} and {@code full}. It needs the role admin.
     */
    public InputStream tableOfExport(String table, int part, int parts) {
        return transport.export(Call.get("/v1/export")
                .with("window", summary.window())
                .with("table", table)
                .with("part", part)
                .with("of", parts));
    }

    /** Names the account in the query, since not every id can be part of a URL's path. */
    private static Call aboutComponent(String id, String what) {
        return Call.get("/v1/components/" + what).with("account", id);
    }

    private Stream<CsvRecord> rows(Export export) {
        return rows(csv(export));
    }

    private static Stream<CsvRecord> rows(InputStream export) {
        return CsvReader.builder().ofCsvRecord(export, UTF_8).stream().skip(1);
    }

    private <T> T read(Call call, Class<T> type) {
        return transport.json(call.with("window", summary.window()), type);
    }
}
