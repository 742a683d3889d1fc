package dev.windlass.server.stored;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.Requester;
import dev.windlass.engine.platform.Metadata;
import dev.windlass.engine.wire.StoredFormat;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** An immutable value under a metadata key that is never deleted. Any thread on any node may read or change it. */
public final class StoredValue<T> {
    private static final int MAX_LOST_RACES = 20;

    /** Each change raises the version, which is {@link Metadata#ABSENT} before the first. */
    public record Known<T>(T value, int version) {}

    private final Metadata metadata;
    private final String key;
    private final StoredFormat<T> format;
    private final Known<T> initial;
    private final Object updating = new Object();
    private volatile Known<T> known;

    public StoredValue(Metadata metadata, String key, StoredFormat<T> format, T initial) {
        this.metadata = metadata;
        this.key = key;
        this.format = format;
        this.initial = new Known<>(initial, Metadata.ABSENT);
        this.known = this.initial;
    }

    /** Returns a value with every change that was confirmed before this call. It is fetched only if it has changed. */
    public T read() {
        return fetch().value();
    }

    /** Like {@link #read()}, for a caller that may know a cheaper way to learn the key's current version. */
    public T read(Function<String, OptionalInt> versionOf) {
        return readWithVersion(versionOf).value();
    }

    public Known<T> readWithVersion(Function<String, OptionalInt> versionOf) {
        OptionalInt version = versionOf.apply(key);
        return version.isPresent() ? fetchAtLeast(version.getAsInt()) : fetch();
    }

    /** Stores a change, which may be applied several times, and returns the new value. */
    public T update(UnaryOperator<T> change) {
        // Update one at a time on each node, so that few writes race, and the node holds only one changed copy.
        synchronized (updating) {
            return race(change);
        }
    }

    private T race(UnaryOperator<T> change) {
        for (int race = 0; race < MAX_LOST_RACES; race++) {
            Known<T> before = fetch();
            T after = change.apply(before.value());
            if (after.equals(before.value())) {
                return after;
            }
            byte[] bytes = format.encode(after);
            ListFullException.requireAtMost(
                    Metadata.MAX_VALUE_BYTES, bytes.length, "The " + format.description(), "bytes");
            Requester.requireCurrentWaiting();
            if (await(metadata.compareAndSet(key, before.version(), bytes))) {
                return after;
            }
        }
        throw new EngineException(
                EngineException.Reason.OVERLOADED, "Too many calls are changing the " + format.description());
    }

    private Known<T> fetch() {
        Known<T> last = known;
        int version = await(metadata.version(key));
        return version == last.version() ? last : fetchAtLeast(version);
    }

    /**
     * Fetches the value unless that version is already known. It is synchronized, so that all threads which notice
     * a change at once share one copy.
     */
    private synchronized Known<T> fetchAtLeast(int version) {
        if (known.version() < version) {
            known = await(metadata.read(key))
                    .map(found -> new Known<>(format.decode(found.value()), found.version()))
                    .orElse(initial);
        }
        return known;
    }

    private <R> R await(CompletableFuture<R> answer) {
        try {
            return answer.join();
        } catch (CompletionException e) {
            throw EngineException.unavailable(
                    "The voters, which keep the " + format.description() + ", do not answer: " + e.getCause());
        }
    }
}
