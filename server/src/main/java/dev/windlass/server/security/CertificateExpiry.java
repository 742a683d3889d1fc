package dev.windlass.server.security;

import dev.windlass.cluster.NodeTls;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/** When a node's certificate ends. All nodes' are usually made on one day, so the whole cluster would stop then. */
public record CertificateExpiry(Instant time) {
    private static final Duration NOTICE = Duration.ofDays(60);
    private static final Duration LOOKS_APART = Duration.ofSeconds(1);

    public static CertificateExpiry of(NodeTls tls) {
        return new CertificateExpiry(tls.certificate().getNotAfter().toInstant());
    }

    /** Runs an action once the end is only {@code lead} away by the wall clock, which may be set in the meantime. */
    public void justBefore(Duration lead, Runnable action) {
        Thread.ofPlatform().name("certificate").daemon().start(() -> {
            while (!Instant.now().plus(lead).plus(LOOKS_APART).isAfter(time)) {
                LockSupport.parkNanos(LOOKS_APART.toNanos());
            }
            action.run();
        });
    }

    /** Returns what to tell an operator, if the end is near or past. */
    public Optional<String> warning() {
        return Instant.now().plus(NOTICE).isBefore(time)
                ? Optional.empty()
                : Optional.of(
                        "This node's certificate is valid only until " + time + ", and no peer or client accepts it"
                                + " after that. Renew it with 'windlass credentials', and restart the nodes in turn");
    }
}
