package dev.windlass.cli.remote.kafka.fields;

import dev.windlass.client.Link;
import dev.windlass.kafka.source.parsing.LinkParser;
import dev.windlass.kafka.source.parsing.NamedField;
import dev.windlass.service.links.JsonLinks;
import dev.windlass.service.links.LinkFields;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a record's one link with the code that reads a line over HTTP, so that the two can never differ in what they accept. */
record RecordLink(
        LinkFields fields,
        ConnectSchemas schemas,
        FieldIds sources,
        FieldIds targets,
        boolean requiresTime,
        List<NamedField> namedFields)
        implements LinkParser {
    @Override
    public List<Link> parse(byte[] value, @Nullable Long timestamp) {
        byte[] json = JsonFields.withoutSchemaId(value);
        var link = JsonLinks.readOne(json, fields, schemas.valuesOf(json), requiresTime ? null : timestamp);
        for (NamedField field : namedFields) {
            if (!field.isSeen()) {
                var _ = new JsonFields(List.of(field.name())).readWithNulls(value, (_, _) -> field.noteSeen());
                field.requireSeen();
            }
        }
        // An empty kind is sent as null: a batch that is sent again must have the same bytes, and a missing kind has no
        // field in those.
        return List.of(new Link(
                sources.end(link.src().toString()),
                targets.end(link.dst().toString()),
                link.time(),
                link.kind().isEmpty() ? null : link.kind()));
    }
}
