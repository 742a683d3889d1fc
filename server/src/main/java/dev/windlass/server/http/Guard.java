package dev.windlass.server.http;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decides which requests are let in, and is told what they get, for the audit log. */
@FunctionalInterface
public interface Guard {
    Guard OPEN = new Guard() {
        @Override
        public Visit admit(Arrival arrival) {
            return Visit.UNWATCHED;
        }

        @Override
        public boolean admitsAtOnce(Arrival arrival) {
            return true;
        }
    };

    /** Lets a request in, or throws a {@link Problem}. */
    Visit admit(Arrival arrival) throws InterruptedException;

    /** Tells whether {@link #admit} would let a request in without waiting for anything. It never throws. */
    default boolean admitsAtOnce(Arrival arrival) {
        return false;
    }

    /** Lets a request in if that takes no waiting. Otherwise it has no effect, and leaves any refusal to {@link #admit}. */
    default @Nullable Visit tryAdmit(Arrival arrival) {
        try {
            return admitsAtOnce(arrival) ? admit(arrival) : null;
        } catch (Problem | InterruptedException _) {
            return null;
        }
    }

    /** Tells, without waiting, whether a request has no valid token with the role for it, as far as this node knows. It never throws. */
    default boolean isStranger(Arrival arrival) {
        return false;
    }

    /** Tells, without waiting, whether a caller is known to have a valid token, of any role. It never throws. */
    default boolean knows(@Nullable String authorization) {
        return true;
    }

    /**
     * Runs a task soon, on another thread, if a token that this node does not know proves to be valid and just new.
     * It never waits or throws.
     */
    default void ifTokenIsNew(Arrival arrival, Runnable task) {}

    /**
     * A request, before its body is read.
     *
     * @param target the path and the query, as they were sent
     */
    record Arrival(
            Access access,
            String address,
            String method,
            String target,
            @Nullable String authorization,
            @Nullable String idempotencyKey) {
        public boolean changesNothing() {
            return access.changesNothingBy(method);
        }

        /** Leaves out the bearer token. */
        @Override
        public String toString() {
            return method + " from " + address;
        }
    }

    /** A request that was let in. One thread at a time uses it. */
    interface Visit {
        Visit UNWATCHED = new Visit() {};

        default User user() {
            return User.WITHOUT_TOKEN;
        }

        /** Tells whether a call that any role may make may show users' data too. If so, it is recorded as a read. */
        default boolean tryReading() {
            return true;
        }

        /** Called once the whole body has arrived, which may take an hour. It may throw a {@link Problem} to drop the request. */
        default void afterBody() {}

        /** Called before a JSON body has any effect. It may throw a {@link Problem} to stop the request. */
        default void onJsonBody(byte[] body) {}

        /**
         * Says that this visit stands for {@code count} lookups. {@code json} supplies all their ids, for an audit log that records
         * them.
         */
        default void onLookups(int count, Supplier<byte[]> json) {}

        /**
         * May be called just before {@link #beforeSending}, on many visits in a row, so that they can share that method's work. It
         * never throws.
         */
        default void prepareSending() {}

        /** Called before each part of a successful reply. It may throw a {@link Problem} to stop the reply. */
        default void beforeSending() {}

        /** Called before {@link #beforeSending} if the reply's status is not 200. */
        default void noteStatus(int status) {}

        /** Called if the request fails. The status is null if it ends in a broken connection or a bug. */
        default void onFailure(@Nullable Integer status) {}
    }
}
