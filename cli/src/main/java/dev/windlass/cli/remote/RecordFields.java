package dev.windlass.cli.remote;

import dev.windlass.client.Link;
import dev.windlass.kafka.LinkParser;
import dev.windlass.service.links.JsonLinks;
import dev.windlass.service.links.LinkFields;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say where a Kafka record has the parts of its link. */
final class RecordFields {
    @Option(
            names = "--src",
            paramLabel = "F",
            description = "The field with one end of a link: a name, or a path such as /after/payer. Default: src.")
    private String src = "src";

    @Option(names = "--dst", paramLabel = "F", description = "The field with the other end. Default: dst.")
    private String dst = "dst";

    @Option(
            names = "--time",
            paramLabel = "F",
            description = "The field with the link's time. Default: time, or else the record's timestamp.")
    private @Nullable String time;

    @Option(names = "--kind", paramLabel = "F", description = "The field with the link's kind, if any. Default: kind.")
    private String kind = "kind";

    /** Reads a record with the code that reads a line over HTTP, so that the two can never differ in what they accept. */
    LinkParser parser() {
        LinkFields fields = new LinkFields(src, dst, Objects.requireNonNullElse(time, "time"), kind);
        return (value, timestamp) -> {
            // A time field that was asked for is required, or a wrong name would put links in wrong windows unnoticed.
            var link = JsonLinks.readOne(value, fields, time == null ? timestamp : null);
            // A batch that is sent again must have the same bytes, and those have no field for a missing kind.
            return new Link(
                    link.src().toString(),
                    link.dst().toString(),
                    link.time(),
                    link.kind().isEmpty() ? null : link.kind());
        };
    }
}
