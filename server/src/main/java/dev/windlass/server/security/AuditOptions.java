package dev.windlass.server.security;

import dev.windlass.text.Sizes;
import java.time.Duration;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** How much of its audit logs a node keeps. */
public final class AuditOptions {
    private static final int DISK_PER_DAY_OF_READS = 10;

    @Option(names = "--audit-keep", paramLabel = "D", description = "How long audit logs are kept. Default: 400d.")
    Duration age = Duration.ofDays(400);

    /** What the log of reads keeps. */
    enum Reads {
        ALL,
        COUNTS
    }

    /**
     * With {@code counts}, a node that scores payments writes a line a minute for each token in place of gigabytes a day. It is off because the log
     * then no longer says who has looked at which account. Turn it on if nobody needs that. See journal/decisions/reads/the-redis-protocol.md.
     */
    @Option(
            names = "--audit-reads",
            paramLabel = "WHAT",
            description = "Record all reads, or only counts of them for each token and minute. Default: all.")
    Reads reads = Reads.ALL;

    long bytes = 1 << 30;
    private boolean isSizeGiven;
    private long diskBytes;

    @Option(
            names = "--audit-size",
            paramLabel = "SIZE",
            converter = Size.class,
            description =
                    "The disk space of each audit log. No change, and no read of the last day, is deleted to make room."
                            + " Default: 1g, and for the last day's reads up to a tenth of the disk.")
    void setSize(long given) {
        bytes = given;
        isSizeGiven = true;
    }

    void noteDiskSize(long total) {
        diskBytes = total;
    }

    /** Returns how much the reads of one day may take. A node that scores payments writes gigabytes of those. */
    long dayOfReadsBytes() {
        return isSizeGiven ? bytes : Math.max(bytes, diskBytes / DISK_PER_DAY_OF_READS);
    }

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
