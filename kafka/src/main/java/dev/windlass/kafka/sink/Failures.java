package dev.windlass.kafka.sink;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.protocol.Errors;

/**
 * Tells which failures are permanent, so that opening a new {@link Outlet} would not help. All others are
 * temporary, whatever Kafka calls them: an error that is fatal to one producer does not affect the next.
 */
final class Failures {
    /** The sink must not go on. The message names the remedy. */
    static final class Halt extends KafkaException {
        private static final long serialVersionUID = 1;

        Halt(String message) {
            super(message);
        }

        Halt(String message, Throwable cause) {
            super(message, cause);
        }
    }

    private Failures() {}

    /** Returns a failure and its chain of causes, since Kafka's clients wrap the real error to any depth. */
    static List<Throwable> causesOf(Throwable failure) {
        return Stream.iterate(failure, Objects::nonNull, Throwable::getCause).toList();
    }

    static boolean isLasting(Throwable failure) {
        return causesOf(failure).stream().anyMatch(cause -> switch (cause) {
            // Kafka counts missing rights and failed logins as invalid configuration.
            case Halt _,
                    ConfigException _,
                    InvalidConfigurationException _,
                    PolicyViolationException _,
                    RecordTooLargeException _,
                    InterruptException _ -> true;
            // The producer reports an invalid transaction time-out only in its message, with no exception type of its
            // own.
            default -> String.valueOf(cause.getMessage()).contains(Errors.INVALID_TRANSACTION_TIMEOUT.message());
        });
    }
}
