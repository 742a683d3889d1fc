package dev.windlass.server.node;

import dev.windlass.api.JobPlan;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.coordinator.StoredShape;
import dev.windlass.engine.platform.Metadata;
import dev.windlass.server.jobs.ColumnPlaces;
import dev.windlass.server.stored.ColumnHistory;
import dev.windlass.text.CommandFailure;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a cluster's first settings in its metadata. A node with another window length or job would misread all stored
 * data, and its own disk cannot tell it so, because that may be new.
 */
final class SettingsRegister {
    private static final Logger LOG = LoggerFactory.getLogger(SettingsRegister.class);
    private static final String KEY = "server.settings";
    private static final String VOTER_KEY = "server.settings-of-voter-";
    private static final Duration RETRY_PAUSE = Duration.ofMillis(250);

    private SettingsRegister() {}

    private interface Try<T> {
        /** Returns nothing if another node has written first. */
        Optional<T> make() throws ExecutionException, InterruptedException;
    }

    /** Returns the settings with which the cluster was created, which are the given ones if it is new. */
    static Settings firstSettings(Metadata metadata, Settings ours) throws InterruptedException {
        return insist(() -> {
            // They never change, so a glance that finds them is current.
            Optional<Metadata.Versioned> glanced = metadata.glance(KEY).get();
            Optional<Metadata.Versioned> stored =
                    glanced.isPresent() ? glanced : metadata.read(KEY).get();
            if (stored.isPresent()) {
                return Optional.of(Settings.fromJson(stored.get().value(), "The cluster's record of its settings"));
            }
            return metadata.compareAndSet(KEY, Metadata.ABSENT, ours.toJson()).get()
                    ? Optional.of(ours)
                    : Optional.empty();
        });
    }

    /**
     * Returns the settings that a node makes of the most that any voter last started with. Each voter records its own, so that one
     * with a wrong option does not make the cluster forget what the others allow.
     */
    static Settings followVoters(Metadata metadata, int node, Settings ours, Function<Allowances, Settings> follow)
            throws InterruptedException {
        Settings first = firstSettings(metadata, ours);
        return insist(() -> {
            Allowances most = Allowances.NONE;
            int ownVersion = Metadata.ABSENT;
            Allowances recorded = node < first.nodes() ? first.allowances() : most;
            for (int voter = 0; voter < EngineSettings.MAX_VOTERS; voter++) {
                Optional<Metadata.Versioned> stored =
                        metadata.read(VOTER_KEY + voter).get();
                if (stored.isPresent()) {
                    Settings latest = Settings.fromJson(stored.get().value(), "A voter's record of its settings");
                    most = most.or(latest.allowances());
                    if (voter == node) {
                        ownVersion = stored.get().version();
                        recorded = latest.allowances();
                    }
                } else if (voter < first.nodes()) {
                    most = most.or(first.allowances());
                }
            }
            Settings next = follow.apply(most);
            boolean isStored = node >= EngineSettings.MAX_VOTERS
                    || next.allowances().equals(recorded)
                    || metadata.compareAndSet(VOTER_KEY + node, ownVersion, next.toJson())
                            .get();
            return isStored ? Optional.of(next) : Optional.empty();
        });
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

    private static <T> T insist(Try<T> once) throws InterruptedException {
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
