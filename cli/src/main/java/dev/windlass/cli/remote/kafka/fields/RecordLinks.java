package dev.windlass.cli.remote.kafka.fields;

import static java.util.stream.Collectors.collectingAndThen;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import dev.windlass.client.Link;
import dev.windlass.files.LinkRules;
import dev.windlass.kafka.source.parsing.LinkParser;
import dev.windlass.kafka.source.parsing.NamedField;
import dev.windlass.kafka.source.parsing.RecordParser;
import dev.windlass.service.links.JsonAccount;
import dev.windlass.service.links.LinkFields.TimeReader;
import dev.windlass.text.Deletions;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonToken;

/** Reads several links from one record, as {@code --link} asks. */
final class RecordLinks implements RecordParser {

    private static final int TIME = 0;

    /** The fields to read from a record: the time, and then those that the {@code --link} rules name. */
    private final List<String> names = new ArrayList<>();

    private final LinkRules rules;
    private final List<FieldIds> ids;
    private final boolean requiresTime;
    private final JsonFields fields;
    private final TimeReader times;

    /**
     * The fields of the links' ends, each of which must be seen in some record to rule out a mistyped name. It is
     * empty if an operator has vouched for the names.
     */
    private final List<NamedField> named;

    RecordLinks(
            List<String> links,
            Function<String, FieldIds> idsOfField,
            String time,
            boolean requiresTime,
            TimeReader times,
            boolean rareFields) {
        this.times = times;
        this.requiresTime = requiresTime;
        names.add(time);
        rules = LinkRules.parse(links);
        names.addAll(rules.fields());
        fields = new JsonFields(names);
        ids = ends().stream().map(idsOfField).toList();
        named = rareFields
                ? List.of()
                : ends().stream().map(end -> new NamedField("--link", end)).toList();
    }

    @Override
    public List<NamedField> namedFields() {
        return named;
    }

    List<String> ends() {
        return rules.fields();
    }

    @Override
    public Map<String, RecordParser> parts() {
        return rules.rules().stream()
                .collect(groupingBy(
                        rule -> Stream.of(rule.src(), rule.dst())
                                .map(ends()::get)
                                .sorted()
                                .collect(joining(",")),
                        collectingAndThen(toList(), some -> record -> parse(record, new LinkRules(ends(), some)))));
    }

    @Override
    public Links parse(ConsumerRecord<byte[], byte[]> record) {
        Links links = parse(record, rules);
        if (record.offset() >= NamedField.OFFSETS_WITHOUT_PROOF) {
            named.forEach(NamedField::requireSeen);
        }
        return links;
    }

    private Links parse(ConsumerRecord<byte[], byte[]> record, LinkRules wanted) {
        String[] values = new String[ends().size()];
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
                values[field - TIME - 1] =
                        JsonAccount.read(names.get(field), json).toString();
            }
        }));
        Long time = found[0];
        if (time == null) {
            throw new IllegalArgumentException(names.get(TIME) + " is missing");
        }
        List<Link> links = new ArrayList<>(wanted.rules().size());
        List<String> refusals = wanted.make(
                field -> values[field] != null,
                rule -> links.add(new Link(
                        ids.get(rule.src()).end(values[rule.src()]),
                        ids.get(rule.dst()).end(values[rule.dst()]),
                        time,
                        rule.kind().isEmpty() ? null : rule.kind())));
        String refusal = refusals.isEmpty() ? null : String.join("; ", new LinkedHashSet<>(refusals));
        if (links.isEmpty()) {
            throw new IllegalArgumentException(
                    Objects.requireNonNullElse(refusal, "The record has both fields of no --link"));
        }
        return new Links(links, refusal);
    }
}
