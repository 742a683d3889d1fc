package dev.windlass.server.node;

import dev.windlass.api.JobPlan;
import dev.windlass.engine.Allowances;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.coordinator.StoredShape;
import dev.windlass.engine.platform.Metadata;
import dev.windlass.engine.protocol.Shape;
import dev.windlass.server.input.IdRule;
import dev.windlass.server.jobs.JobSpec;
import dev.windlass.server.node.SettingsRecord.Beginning;
import dev.windlass.text.CommandFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;

/** Finds the settings with which a cluster's {@link SettingsRecord} begins. */
final class FirstSettings {
    /** Every release reads this key, so its version keeps an older node out of a new cluster. */
    private static final String KEY = "server.settings";

    private static final String SOURCE = "The cluster's record of its first settings";
    private static final String VOTER_KEY = "server.settings-of-voter-";

    /** The key that stores what {@link #upgraded} returned when it was last called. */
    private static final String UPGRADED_KEY = "server.settings-at-upgrade";

    /**
     * A metadata key that exists if the cluster was created for a restore. It is written before {@link #KEY}, so a node that sees
     * the settings sees it too.
     */
    private static final String FOR_RESTORE_KEY = "server.for-restore";

    private FirstSettings() {}

    static boolean areForRestore(Metadata metadata) throws ExecutionException, InterruptedException {
        return metadata.read(FOR_RESTORE_KEY).get().isPresent();
    }

    /**
     * Updates the {@link SettingsRecord} with settings that nodes of 0.5.0, which do not know that record, have stored since it was
     * created. That happens if 0.6.0 was tried on one node and rolled back. Returns false if another node has written first.
     */
    static boolean followEarlierRelease(Metadata metadata, SettingsOptions options)
            throws ExecutionException, InterruptedException {
        Optional<byte[]> first =
                metadata.read(KEY).get().map(Metadata.Versioned::value).filter(Settings::isFromBeforeTheRecord);
        if (first.isEmpty()) {
            return true;
        }
        Optional<Metadata.Versioned> noted = metadata.read(UPGRADED_KEY).get();
        Settings now = upgraded(metadata, Settings.fromJson(first.get(), SOURCE), options);
        if (noted.isEmpty()) {
            return metadata.compareAndSet(UPGRADED_KEY, Metadata.ABSENT, now.toJson())
                    .get();
        }
        // Ignore a change that turns the link store off. A cluster's store is never turned off, so that can only be
        // this node's own option.
        List<Choice> changes = Choice.between(Settings.fromJson(noted.get().value(), SOURCE), now).stream()
                .filter(change -> !change.equals(new Choice(Choice.LINK_STORE, "off")))
                .toList();
        if (changes.isEmpty()) {
            return true;
        }
        Optional<Metadata.Versioned> stored = metadata.read(SettingsRecord.KEY).get();
        if (stored.isPresent()) {
            SettingsRecord before = SettingsRecord.fromJson(stored.get().value());
            SettingsRecord after = new SettingsRecord(
                    Choice.applyAll(changes, before.settings()),
                    before.proposals(),
                    before.waiting(),
                    before.beginning());
            if (!metadata.compareAndSet(SettingsRecord.KEY, stored.get().version(), after.toJson())
                    .get()) {
                return false;
            }
        }
        return metadata.compareAndSet(UPGRADED_KEY, noted.get().version(), now.toJson())
                .get();
    }

    /** Finds the settings with which the cluster's record begins. Returns nothing if another node has written first. */
    static Optional<SettingsRecord> find(Metadata metadata, SettingsOptions options, int nodes)
            throws ExecutionException, InterruptedException {
        Optional<byte[]> stored = metadata.read(KEY).get().map(Metadata.Versioned::value);
        if (stored.isEmpty()) {
            Settings first = CommandFailure.onBadInput(() -> options.forFounding(nodes));
            // Load the job first, so that a mistake in its name is not stored as the cluster's setting.
            options.forNode(first, nodes).job().load();
            if (options.awaitsRestore()) {
                var _ = metadata.compareAndSet(FOR_RESTORE_KEY, Metadata.ABSENT, new byte[] {1})
                        .get();
            }
            return metadata.compareAndSet(KEY, Metadata.ABSENT, first.toJson()).get()
                    ? Optional.of(founded(first, options))
                    : Optional.empty();
        }
        Settings created = Settings.fromJson(stored.get(), SOURCE);
        return Optional.of(
                Settings.isFromBeforeTheRecord(stored.get())
                        ? SettingsRecord.of(upgraded(metadata, created, options), new Beginning(/* upgrade= */ true))
                        : founded(created, options));
    }

    /**
     * Returns a new cluster's record of settings. It tracks each node's first start only if this node wants another
     * rule for ids, since that costs a write for each node.
     */
    private static SettingsRecord founded(Settings first, SettingsOptions options) {
        boolean hasSameIds = options.forNode(first, first.nodes()).ids().equals(first.ids());
        return SettingsRecord.of(first, hasSameIds ? null : new Beginning(/* upgrade= */ false));
    }

    /**
     * Returns the first settings of a cluster that is upgraded. Releases up to 0.5.0 did not record a change of the
     * job's parameters, so the stored ones may be long out of date. They are left out, and nothing expires until
     * all nodes have said what they were given.
     */
    private static Settings upgraded(Metadata metadata, Settings created, SettingsOptions options)
            throws ExecutionException, InterruptedException {
        List<Settings> voters = new ArrayList<>();
        for (int voter = 0; voter < EngineSettings.MAX_VOTERS; voter++) {
            Optional<Metadata.Versioned> stored =
                    metadata.read(VOTER_KEY + voter).get();
            if (stored.isPresent()) {
                voters.add(Settings.fromJson(stored.get().value(), "A voter's record of its settings"));
            } else if (voter < created.nodes()) {
                voters.add(created);
            }
        }
        Settings base = new Choice(Choice.KEEP_LINKS, null)
                .applyTo(created)
                .with(JobSpec.named(created.job().name()))
                .waitingForRetries(EngineSettings.DEFAULT_MAX_RETRY_WAIT)
                .with(voters.stream()
                        .map(Settings::allowances)
                        .reduce(Allowances::or)
                        .orElseThrow())
                .with(voters.stream().map(Settings::ids).reduce(IdRule::or).orElseThrow());
        if (base.job().builtIn().isEmpty()) {
            return base;
        }
        Settings on = Choice.of(TagPrefixOption.CHOICE, created).applyTo(base);
        Settings off = new Choice(Choice.LINK_STORE, "off").applyTo(on);
        return hasRunAs(metadata, off)
                        .orElseGet(() -> options.over(on, on.nodes()).lacksLinkStore())
                ? off
                : on;
    }

    /**
     * Tells whether the cluster's stored state was made with these settings. Returns nothing if the state fits, but
     * is from a release before these settings existed.
     */
    private static Optional<Boolean> hasRunAs(Metadata metadata, Settings settings)
            throws ExecutionException, InterruptedException {
        JobPlan plan;
        try {
            plan = settings.job().load();
        } catch (CommandFailure _) {
            // The job has no such parameter.
            return Optional.of(false);
        }
        Shape shape = Shape.of(settings.forEngine(), plan);
        return StoredShape.read(metadata)
                .filter(stored ->
                        stored.equals(shape) || !stored.withGainsOf(plan).equals(shape))
                .map(shape::equals);
    }
}
