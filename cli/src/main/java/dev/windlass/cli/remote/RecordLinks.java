package dev.windlass.cli.remote;

import dev.windlass.client.Link;
import dev.windlass.kafka.LinkParser;
import dev.windlass.service.links.JsonAccount;
import dev.windlass.service.links.LinkFields.TimeReader;
import dev.windlass.text.Deletions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JsonToken;

/** Reads several links from one record, as {@code --link} asks. A payment may have no device, so a link that lacks an end is left out. */
final class RecordLinks implements LinkParser {
    private static final Logger LOG = LoggerFactory.getLogger(RecordLinks.class);

    private static final int MAX_LINKS = 64;
    private static final int TIME = 0;

    /** A link that none of so many records has is likely to name a wrong field. */
    private static final int RECORDS_WATCHED = 1_000;

    /** The ends are places among the names. */
    private record Rule(
            String option, int src, int dst, @Nullable String kind) {}

    private final List<String> names = new ArrayList<>();
    private final List<Rule> rules;
    private final List<String> prefixes;
    private final JsonFields fields;
    private final TimeReader times;
    private final Set<Rule> unseen = ConcurrentHashMap.newKeySet();
    private final AtomicInteger watched = new AtomicInteger();

    RecordLinks(List<String> links, Map<String, String> prefixByField, String time, TimeReader times) {
        if (links.size() > MAX_LINKS) {
            throw new IllegalArgumentException("--link can be given up to " + MAX_LINKS + " times");
        }
        this.times = times;
        names.add(time);
        rules = links.stream().distinct().map(link -> ruleOf(link, names)).toList();
        fields = new JsonFields(names);
        RecordFields.requireEnds(prefixByField, names.subList(TIME + 1, names.size()));
        prefixes =
                names.stream().map(name -> prefixByField.getOrDefault(name, "")).toList();
        unseen.addAll(rules);
    }

    private static Rule ruleOf(String option, List<String> names) {
        List<String> parts = List.of(option.split("\\s*,\\s*", -1));
        if (parts.size() < 2 || parts.size() > 3 || parts.contains("")) {
            throw new IllegalArgumentException("--link takes FIELD,FIELD or FIELD,FIELD,KIND, not '" + option + "'");
        }
        Link checked = new Link("src", "dst", 0, parts.size() == 3 ? parts.getLast() : null);
        return new Rule(option, placeOf(parts.get(0), names), placeOf(parts.get(1), names), checked.kind());
    }

    private static int placeOf(String end, List<String> names) {
        if (names.lastIndexOf(end) <= TIME) {
            names.add(end);
        }
        return names.lastIndexOf(end);
    }

    @Override
    public List<Link> parse(byte[] value, @Nullable Long timestamp) {
        String[] ids = new String[names.size()];
        @Nullable Long[] found = {timestamp};
        Deletions.refuse(fields.read(value, (field, json) -> {
            if (field == TIME) {
                found[0] = times.read(names.get(TIME), json);
            } else if (json.currentToken() != JsonToken.VALUE_STRING || json.getStringLength() > 0) {
                ids[field] = prefixes.get(field) + JsonAccount.read(names.get(field), json);
            }
        }));
        Long time = found[0];
        if (time == null) {
            throw new IllegalArgumentException(names.get(TIME) + " is missing");
        }
        boolean isWatched = watched.get() < RECORDS_WATCHED;
        List<Link> links = new ArrayList<>(rules.size());
        for (Rule rule : rules) {
            if (ids[rule.src()] != null && ids[rule.dst()] != null) {
                links.add(new Link(ids[rule.src()], ids[rule.dst()], time, rule.kind()));
                if (isWatched) {
                    unseen.remove(rule);
                }
            }
        }
        if (isWatched && watched.incrementAndGet() == RECORDS_WATCHED) {
            unseen.forEach(rule -> LOG.warn(
                    "None of the first {} records has both fields of --link {}", RECORDS_WATCHED, rule.option()));
        }
        if (links.isEmpty()) {
            throw new IllegalArgumentException("The record has both fields of no --link");
        }
        return links;
    }
}
