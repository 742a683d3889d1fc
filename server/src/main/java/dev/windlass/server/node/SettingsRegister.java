package dev.windlass.server.node;

import dev.windlass.engine.platform.Metadata;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a cluster's first settings in its metadata. A node with another window length or job would misread all stored
 * data, and its own disk cannot tell it so, because that may be new.
 */
final class SettingsRegister {
    private static final Logger LOG = LoggerFactory.getLogger(SettingsRegister.class);
    private static final String KEY = "server.settings";
    private static final Duration RETRY_PAUSE = Duration.ofMillis(250);

    private SettingsRegister() {}

    /** Returns the settings with which the cluster was created, which are the given ones if it is new. */
    static Settings firstSettings(Metadata metadata, Settings ours) throws InterruptedException {
        boolean reported = false;
        while (true) {
            try {
                Optional<Metadata.Versioned> stored = metadata.read(KEY).get();
                if (stored.isPresent()) {
                    return Settings.fromJson(stored.get().value(), "The cluster's record of its settings");
                }
                if (metadata.compareAndSet(KEY, Metadata.ABSENT, ours.toJson()).get()) {
                    return ours;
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
