package dev.windlass.cli.remote;

import static java.util.stream.Collectors.collectingAndThen;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import dev.windlass.client.Link;
import dev.windlass.kafka.LinkParser;
import dev.windlass.kafka.NamedField;
import dev.windlass.kafka.RecordParser;
import dev.windlass.service.links.JsonAccount;
import dev.windlass.service.links.LinkFields.TimeReader;
import dev.windlass.text.Deletions;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonToken;

/** Reads several links from one record, as {@code --link} asks. A payment may have no device, so a link that lacks an end is left out. */
final class RecordLinks implements RecordParser {

    private static final int MAX_LINKS = 64;
    private static final int TIME = 0;

    /** The ends are places among the names. */
    private record Rule(
            String option, int src, int dst, @Nullable String kind) {}

    private final List<String> names = new ArrayList<>();
    private final List<Rule> rules;
    private final List<FieldIds> ids;
    private final boolean requiresTime;
    private final JsonFields fields;
    private final TimeReader times;

    /** One for each of the ends, unless an operator has vouched for their names. */
    private final List<NamedField> named;

    RecordLinks(
            List<String> links,
            Function<String, FieldIds> idsOfField,
            String time,
            boolean requiresTime,
            TimeReader times,
            boolean rareFields) {
        if (links.size() > MAX_LINKS) {
            throw new IllegalArgumentException("--link can be given up to " + MAX_LINKS + " times");
        }
        this.times = times;
        this.requiresTime = requiresTime;
        names.add(time);
        rules = links.stream().distinct().map(link -> ruleOf(link, names)).toList();
        fields = new JsonFields(names);
        ids = names.stream().map(idsOfField).toList();
        named = rareFields
                ? List.of()
                : ends().stream().map(end -> new NamedField("--link", end)).toList();
    }

    @Override
    public List<NamedField> namedFields() {
        return named;
    }

    List<String> ends() {
        return names.subList(TIME + 1, names.size());
    }

    private static Rule ruleOf(String option, List<String> names) {
        List<String> parts = List.of(option.split("\\s*,\\s*", -1));
        if (parts.size() < 2 || parts.size() > 3 || parts.contains("")) {
            throw new IllegalArgumentException("--link takes FIELD,FIELD or FIELD,FIELD,KIND, not '" + option + "'");
        }
        Link checked = new Link("src", "dst", 0, parts.size() == 3 ? parts.getLast() : null);
        return new Rule("--link " + option, placeOf(parts.get(0), names), placeOf(parts.get(1), names), checked.kind());
    }

    private static int placeOf(String end, List<String> names) {
        if (names.lastIndexOf(end) <= TIME) {
            names.add(end);
        }
        return names.lastIndexOf(end);
    }

    @Override
    public Map<String, RecordParser> parts() {
        return rules.stream()
                .collect(groupingBy(
                        rule -> Stream.of(rule.src(), rule.dst())
                                .map(names::get)
                                .sorted()
                                .collect(joining(",")),
                        collectingAndThen(toList(), some -> record -> parse(record, some))));
    }

    @Override
    public Links parse(ConsumerRecord<byte[], byte[]> record) {
        Links links = parse(record, rules);
        if (record.offset() >= NamedField.OFFSETS_WITHOUT_PROOF) {
            named.forEach(NamedField::requireSeen);
        }
        return links;
    }

    private Links parse(ConsumerRecord<byte[], byte[]> record, List<Rule> wanted) {
        String[] values = new String[names.size()];
        @Nullable Long[] found = {requiresTime ? null : LinkParser.timestampOf(record)};
        Deletions.refuse(fields.readWithNulls(LinkParser.valueOf(record), (field, json) -> {
            if (field != TIME && !named.isEmpty()) {
                named.get(field - TIME - 1).noteSeen();
            }
            if (json.currentToken() == JsonToken.VALUE_NULL) {
                return;
            }
            if (field == TIME) {
                found[0] = times.read(names.get(TIME), json);
            } else if (json.currentToken() != JsonToken.VALUE_STRING || json.getStringLength() > 0) {
                values[field] = JsonAccount.read(names.get(field), json).toString();
            }
        }));
        Long time = found[0];
        if (time == null) {
            throw new IllegalArgumentException(names.get(TIME) + " is missing");
        }
        List<Link> links = new ArrayList<>(wanted.size());
        Set<String> refusals = new LinkedHashSet<>();
        for (Rule rule : wanted) {
            String src = values[rule.src()];
            String dst = values[rule.dst()];
            if (src != null && dst != null) {
                FieldIds sources = ids.get(rule.src());
                FieldIds targets = ids.get(rule.dst());
                sources.refusalOfEnd(src)
                        .or(() -> targets.refusalOfEnd(dst))
                        .ifPresentOrElse(
                                refusals::add,
                                () -> links.add(
                                        new Link(sources.prefix() + src, targets.prefix() + dst, time, rule.kind())));
            }
        }

        String refusal = refusals.isEmpty() ? null : String.join("; ", refusals);
        if (links.isEmpty()) {
            throw new IllegalArgumentException(
                    Objects.requireNonNullElse(refusal, "The record has both fields of no --link"));
        }
        return new Links(links, refusal);
    }
}
