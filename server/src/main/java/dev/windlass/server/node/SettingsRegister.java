package dev.windlass.server.node;

import dev.windlass.api.JobPlan;
import dev.windlass.engine.coordinator.StoredShape;
import dev.windlass.engine.platform.Metadata;
import dev.windlass.server.jobs.ColumnPlaces;
import dev.windlass.server.stored.ColumnHistory;
import dev.windlass.text.CommandFailure;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks a starting node's job against what its cluster has stored. The node's own disk cannot be used for that,
 * since it may be new.
 */
final class SettingsRegister {
    private static final Logger LOG = LoggerFactory.getLogger(SettingsRegister.class);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(250);

    private SettingsRegister() {}

    interface Try<T> {
        /** Makes one attempt at a read or write of metadata. Returns nothing if another node has written first. */
        Optional<T> make() throws ExecutionException, InterruptedException;
    }

    /** Refuses a job that would misread the cluster's data. It records nothing, since the node may never be admitted. */
    static void requireFit(Metadata metadata, Settings ours, JobPlan job) throws InterruptedException {
        var _ = insist(() -> {
            try {
                StoredShape.requireFit(ours.forEngine(), job, metadata);
            } catch (IllegalStateException e) {
                throw new CommandFailure(String.valueOf(e.getMessage()), e);
            }
            ColumnPlaces known = columnsIn(metadata.read(ColumnHistory.KEY).get());
            return Optional.of(CommandFailure.onBadInput(() -> known.followedBy(ColumnPlaces.of(job))));
        });
    }

    /** Records where a job has its columns, unless it has moved one of an earlier job's. */
    static void agreeOnColumns(Metadata metadata, ColumnPlaces ours) throws InterruptedException {
        if (ours.equals(ColumnPlaces.NONE)) {
            return;
        }
        var _ = insist(() -> {
            Optional<Metadata.Versioned> stored =
                    metadata.read(ColumnHistory.KEY).get();
            ColumnPlaces known = columnsIn(stored);
            ColumnPlaces all = CommandFailure.onBadInput(() -> known.followedBy(ours));
            int version = stored.map(Metadata.Versioned::version).orElse(Metadata.ABSENT);
            boolean isStored = all.equals(known)
                    || metadata.compareAndSet(ColumnHistory.KEY, version, ColumnHistory.FORMAT.encode(all))
                            .get();
            return isStored ? Optional.of(all) : Optional.empty();
        });
    }

    private static ColumnPlaces columnsIn(Optional<Metadata.Versioned> stored) {
        return stored.map(found -> ColumnHistory.FORMAT.decode(found.value())).orElse(ColumnPlaces.NONE);
    }

    static <T> T insist(Try<T> once) throws InterruptedException {
        boolean reported = false;
        while (true) {
            try {
                Optional<T> result = once.make();
                if (result.isPresent()) {
                    return result.get();
                }
            } catch (ExecutionException e) {
                if (!reported) {
                    LOG.info("Waiting to read the cluster's settings: {}", e.getMessage());
                    reported = true;
                }
                Thread.sleep(RETRY_PAUSE);
            }
        }
    }
}
