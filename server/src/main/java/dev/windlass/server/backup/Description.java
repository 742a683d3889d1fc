package dev.windlass.server.backup;

import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.backup.Head;
import dev.windlass.engine.protocol.Commit;
import dev.windlass.engine.protocol.Shape;
import dev.windlass.server.input.IdRule;
import dev.windlass.server.jobs.ColumnPlaces;
import dev.windlass.server.jobs.JobSpec;
import dev.windlass.text.Durations;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.stream.Collectors;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * All of a backup except its partitions' pages and its watchlists' files. The names of the components are part of the stored form.
 *
 * @param format the version of the whole backup
 * @param live whether the cluster's windows closed as time passed. Before format 8 that is inferred from the commit
 * @param denyDates for the entries of the deny-list that came after the window, the times before which their links may have been
 *     accepted. Empty before format 8
 * @param watchlists as many watchlists as fit in 900,000 bytes and 50,000 accounts
 * @param savedWatchlists the names of the other watchlists, each of which has a file
 * @param columns all columns that the cluster's jobs have had. Empty for a job without records, and before format 4
 * @param revokedTokens the hashes of the revoked <em>first tokens</em>, those that came with the cluster's credentials. It may be
 *     missing in any format, and 0.3.0 ignores it
 * @param firstTokens the hashes of all first tokens that the cluster has known. Before format 7 it is empty, which means unknown
 * @param ids which doubtful ids the cluster accepted. Before format 5 it accepted all
 * @param topics how far Kafka sources had read, which is not known before format 6
 * @param writers the names of the registered writers. Empty before format 7
 * @param limits the cluster's other settings by their options, such as {@code --keep}. Empty before format 6
 * @param settingWarnings where nodes had other options than the cluster had stored. It may be missing
 */
public record Description(
        int format,
        String job,
        SortedMap<String, String> parameters,
        long graceMillis,
        Shape shape,
        Commit commit,
        boolean live,
        List<String> denyList,
        List<String> denyPrefixes,
        List<SavedLists.DenyDate> denyDates,
        List<SavedLists.Watchlist> watchlists,
        List<SavedLists.Owner> watchlistOwners,
        List<String> savedWatchlists,
        List<ColumnPlaces.Place> columns,
        List<String> revokedTokens,
        List<String> firstTokens,
        IdRule ids,
        SavedTurns topics,
        List<String> writers,
        SortedMap<String, Long> limits,
        List<String> settingWarnings) {
    public static final int FORMAT = 8;

    /** The JSON field of the grace. The stored form has it once, and does not repeat it inside the commit. */
    private static final String GRACE = "grace_millis";

    private static final String LIMITS = "limits";

    private static final String REVOKED = "revoked_tokens";

    private static final String FIRST_TOKENS = "first_tokens";

    private static final String WARNINGS = "setting_warnings";
    private static final String LIVE = "live";
    private static final String DENY_DATES = "deny_dates";
    private static final String TOPICS = "topics";
    private static final String WRITERS = "writers";

    private static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
            .build();

    public Description {
        if (commit.first() != commit.last() || commit.last() < 0 || commit.last() > EngineSettings.LAST_WINDOW) {
            throw new IllegalArgumentException("Its commit is not that of one window");
        }
    }

    /** Throws {@link IllegalArgumentException} for anything but a description that this release can read. */
    public static Description fromJson(byte[] json) {
        try {
            JsonNode tree = MAPPER.readTree(json);
            int format = tree.required("format").intValue();
            if (format > FORMAT) {
                throw new IllegalArgumentException("The backup has format " + format + ", and this release of Windlass"
                        + " reads format " + FORMAT + ". Run the release that made it, or a later one.");
            }
            if (format == 1) {
                tree.withArrayProperty("watchlist_owners");
            }
            if (format < 3) {
                tree.withObjectProperty("commit").put("retry_wait_millis", 0);
                tree.withArrayProperty("deny_prefixes");
                tree.withArrayProperty("saved_watchlists");
            }
            if (format < 4) {
                tree.withArrayProperty("columns");
            }
            if (tree instanceof ObjectNode fields) {
                IdRule.completeIn(fields);
            }
            if (tree instanceof ObjectNode fields && format < 6) {
                fields.set(TOPICS, MAPPER.valueToTree(SavedTurns.UNKNOWN));
            }
            if (format < 7) {
                tree.withArrayProperty(FIRST_TOKENS);
            }
            if (tree instanceof ObjectNode fields && format < 8) {
                fields.put(LIVE, wasClosedWhenDue(fields));
                fields.withArrayProperty(DENY_DATES);
            }
            tree.withArrayProperty(WRITERS);
            tree.withObjectProperty(LIMITS);
            tree.withArrayProperty(REVOKED);
            tree.withArrayProperty(WARNINGS);
            tree.withObjectProperty("commit").set(GRACE, tree.required(GRACE));
            return MAPPER.treeToValue(tree, Description.class);
        } catch (JacksonException e) {
            throw new IllegalArgumentException("The backup's description is damaged: " + e.getOriginalMessage(), e);
        }
    }

    /** Tells whether the backup's window was due exactly at its end plus the grace, as on the wall clock. */
    private static boolean wasClosedWhenDue(JsonNode tree) {
        JsonNode commit = tree.required("commit");
        long end = (commit.required("last").longValue() + 1)
                * tree.required("shape").required("window_millis").longValue();
        return commit.required("watermark_at").longValue()
                == end + tree.required(GRACE).longValue();
    }

    public byte[] toJson() {
        return MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(toTree());
    }

    /** Returns JSON without indentation, which would nearly double the length by which a node reserves memory for the request. */
    public byte[] toCompactJson() {
        return MAPPER.writeValueAsBytes(toTree());
    }

    private JsonNode toTree() {
        ObjectNode tree = MAPPER.valueToTree(this);
        tree.withObjectProperty("commit").remove(GRACE);
        if (format < 4) {
            tree.remove("columns");
        }
        if (format < 6) {
            tree.remove(List.of(TOPICS, LIMITS));
        }
        if (format < 7) {
            tree.remove(List.of(FIRST_TOKENS, WRITERS));
        }
        if (format < 8) {
            tree.remove(List.of(LIVE, DENY_DATES));
        }
        if (revokedTokens.isEmpty()) {
            tree.remove(REVOKED);
        }
        if (settingWarnings.isEmpty()) {
            tree.remove(WARNINGS);
        }
        return tree;
    }

    Description withSavedWatchlists(List<String> names) {
        return new Description(
                format,
                job,
                parameters,
                graceMillis,
                shape,
                commit,
                live,
                denyList,
                denyPrefixes,
                denyDates,
                watchlists,
                watchlistOwners,
                names,
                columns,
                revokedTokens,
                firstTokens,
                ids,
                topics,
                writers,
                limits,
                settingWarnings);
    }

    /** Returns the hashes of the tokens that came with the cluster's credentials, or nothing for a backup that is too old to list them. */
    public Optional<List<String>> knownFirstTokens() {
        return format < 7 ? Optional.empty() : Optional.of(firstTokens);
    }

    /**
     * Returns the names of the writers that a restored cluster waits for. A backup of format 6 has no list of writers, so those of
     * its Kafka sources are used.
     */
    public List<String> awaitedWriters() {
        return format < 7 ? topics.writersAwaitedBy(window() + 1) : writers;
    }

    public SavedLists lists() {
        return new SavedLists(denyList, denyPrefixes, denyDates, watchlists, watchlistOwners, savedWatchlists);
    }

    public Head head() {
        return new Head(shape, commit, live);
    }

    public long window() {
        return commit.last();
    }

    /**
     * Returns the backed-up job without its jar: which code a cluster runs is for its operator to say, and not for
     * a backup.
     */
    public JobSpec jobSpec() {
        return new JobSpec(job, "", parameters);
    }

    /** Returns the options that a cluster needs in order to take this backup. */
    public String clusterOptions() {
        List<String> options = new ArrayList<>(List.of("--job", job));
        options.addAll(jobSpec().arguments());
        options.addAll(List.of("--window", Durations.format(Duration.ofMillis(shape.windowMillis()))));
        options.addAll(List.of("--grace", Durations.format(Duration.ofMillis(graceMillis))));
        options.addAll(List.of("--partitions", Integer.toString(shape.partitions()), "--clock", "manual"));
        options.add("--await-restore");
        limits.forEach((option, limit) -> options.addAll(List.of(option, limit.toString())));
        options.addAll(ids.arguments());
        return options.stream().map(Description::forShell).collect(Collectors.joining(" "));
    }

    private static String forShell(String word) {
        return word.matches("[\\w%+,./:=@-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
    }
}
