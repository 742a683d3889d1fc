package dev.windlass.client;

import java.time.Duration;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * How a client connects and how long it tries.
 *
 * @param token the bearer token, for a cluster that needs one
 * @param tls whom to trust, if not the JVM's defaults
 * @param attemptTimeout how long a node may keep a call waiting before another is asked. One that has stopped is left much sooner. For a plain
 *     batch it must not exceed 4 seconds, or links may be late. For a read it doubles, up to three times, within a call.
 * @param patience how long after a call began its last attempt may start. Keep it under the hour for which the cluster
 *     remembers a key.
 * @param onRetry told why each attempt failed, on the calling thread
 * @param automaticHolds whether the client is a named writer, so that windows wait for its batches however long those take
 * @param onWriterFailure told, on a thread of its own, when that writer's marks begin to fail or it has lapsed. Links may then be late.
 *     By default that is logged as a warning.
 */
public record ClientOptions(
        @Nullable String token,
        @Nullable SSLContext tls,
        Duration attemptTimeout,
        Duration patience,
        Consumer<String> onRetry,
        boolean automaticHolds,
        Consumer<String> onWriterFailure) {

    /** Creates options that log a failure of the writer. */
    public ClientOptions(
            @Nullable String token,
            @Nullable SSLContext tls,
            Duration attemptTimeout,
            Duration patience,
            Consumer<String> onRetry,
            boolean automaticHolds) {
        this(
                token,
                tls,
                attemptTimeout,
                patience,
                onRetry,
                automaticHolds,
                warning -> System.getLogger("dev.windlass.client").log(System.Logger.Level.WARNING, warning));
    }

    /** Creates options with which the client registers as a named writer by itself. */
    public ClientOptions(
            @Nullable String token,
            @Nullable SSLContext tls,
            Duration attemptTimeout,
            Duration patience,
            Consumer<String> onRetry) {
        this(token, tls, attemptTimeout, patience, onRetry, true);
    }

    /** Returns 4 seconds for an attempt and 10 minutes of patience. */
    public static ClientOptions defaults() {
        return new ClientOptions(null, null, Duration.ofSeconds(4), Duration.ofMinutes(10), _ -> {});
    }

    /** Sets the token and whom to trust. */
    public ClientOptions withLogin(Login login) {
        return new ClientOptions(
                login.token(), login.tls(), attemptTimeout, patience, onRetry, automaticHolds, onWriterFailure);
    }

    public ClientOptions withAttemptTimeout(Duration value) {
        return new ClientOptions(token, tls, value, patience, onRetry, automaticHolds, onWriterFailure);
    }

    public ClientOptions withPatience(Duration value) {
        return new ClientOptions(token, tls, attemptTimeout, value, onRetry, automaticHolds, onWriterFailure);
    }

    public ClientOptions withOnRetry(Consumer<String> value) {
        return new ClientOptions(token, tls, attemptTimeout, patience, value, automaticHolds, onWriterFailure);
    }

    /**
     * With false, the client is a plain sender, and no window waits for it. That suits a program that keeps windows
     * open itself, or would rather have its links rejected as late than delay windows.
     */
    public ClientOptions withAutomaticHolds(boolean value) {
        return new ClientOptions(token, tls, attemptTimeout, patience, onRetry, value, onWriterFailure);
    }

    public ClientOptions withOnWriterFailure(Consumer<String> value) {
        return new ClientOptions(token, tls, attemptTimeout, patience, onRetry, automaticHolds, value);
    }

    /** Leaves out the token. */
    @Override
    public String toString() {
        return "ClientOptions[attemptTimeout=" + attemptTimeout + ", patience=" + patience + "]";
    }
}
