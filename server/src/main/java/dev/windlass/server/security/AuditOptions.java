package dev.windlass.server.security;

import dev.windlass.text.Sizes;
import java.time.Duration;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** How much of its audit logs a node keeps. */
public final class AuditOptions {
    @Option(names = "--audit-keep", paramLabel = "D", description = "How long audit logs are kept. Default: 400d.")
    Duration age = Duration.ofDays(400);

    @Option(
            names = "--audit-size",
            paramLabel = "SIZE",
            converter = Size.class,
            description =
                    "The disk space of each audit log. No change, and no read of the last day, is deleted to make room. Default: 1g.")
    long bytes = 1 << 30;

    static final class Size implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            try {
                return Sizes.parse(text);
            } catch (IllegalArgumentException e) {
                throw new TypeConversionException(e.getMessage());
            }
        }
    }
}
