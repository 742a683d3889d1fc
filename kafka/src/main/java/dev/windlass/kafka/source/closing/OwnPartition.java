package dev.windlass.kafka.source.closing;

import dev.windlass.kafka.source.delivery.Bookmark;
import dev.windlass.kafka.source.delivery.ParsedRecord;
import dev.windlass.kafka.source.time.FirmTime;
import java.util.Optional;

/** What the {@link Closer} needs to know of a partition that this source reads itself. */
public interface OwnPartition {
    int partition();

    FirmTime firmTime();

    Bookmark bookmark();

    /** Returns the first change of a tag that has no verdict, if that has been fetched and parsed. */
    Optional<ParsedRecord> firstChange();

    /** Tells whether this source has committed an offset for the partition. */
    boolean hasCommitted();
}
