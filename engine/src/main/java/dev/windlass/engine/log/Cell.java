package dev.windlass.engine.log;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.fiber.Fibers;
import dev.windlass.engine.fiber.Permits;
import dev.windlass.engine.platform.Metadata;
import dev.windlass.engine.wire.StoredFormat;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A metadata value that one writer has read, and goes on changing until somebody else does. */
public final class Cell<T> {
    private final Fibers fibers;
    private final Metadata metadata;
    private final String key;
    private final StoredFormat<T> format;
    private final Permits oneWriter;
    private T value;
    private int version;

    /** A value whose write has begun and may yet succeed. That must be settled before any other value is written. */
    private @Nullable T inDoubt;

    private boolean lost;

    private Cell(Fibers fibers, Metadata metadata, String key, StoredFormat<T> format, T value, int version) {
        this.fibers = fibers;
        this.metadata = metadata;
        this.key = key;
        this.format = format;
        this.oneWriter = new Permits(fibers, 1);
        this.value = value;
        this.version = version;
    }

    /** Reads a key, which counts as holding {@code initial} if it is absent. */
    public static <T> Cell<T> read(Fibers fibers, Metadata metadata, String key, StoredFormat<T> format, T initial) {
        return of(fibers.await(metadata.read(key)), fibers, metadata, key, format, initial);
    }

    /**
     * Like {@link #read}, by a {@linkplain Metadata#glance cheap read that may be stale}. If it was stale, the cell
     * counts as {@linkplain #isLost lost} at its first update.
     */
    public static <T> Cell<T> glance(Fibers fibers, Metadata metadata, String key, StoredFormat<T> format, T initial) {
        return of(fibers.await(metadata.glance(key)), fibers, metadata, key, format, initial);
    }

    private static <T> Cell<T> of(
            Optional<Metadata.Versioned> stored,
            Fibers fibers,
            Metadata metadata,
            String key,
            StoredFormat<T> format,
            T initial) {
        return stored.map(found ->
                        new Cell<>(fibers, metadata, key, format, format.decode(found.value()), found.version()))
                .orElseGet(() -> new Cell<>(fibers, metadata, key, format, initial, Metadata.ABSENT));
    }

    /** Returns the last value that is known to be stored. */
    public T value() {
        return value;
    }

    public int version() {
        return version;
    }

    /** Tells whether somebody else has written the key, after which no update succeeds. */
    public boolean isLost() {
        return lost;
    }

    /**
     * Stores a change, waiting out any outage of the metadata store.
     *
     * @throws EngineException if the cell {@linkplain #isLost is lost}
     */
    public void update(UnaryOperator<T> change) {
        oneWriter.hold(() -> {
            finishWrite();
            inDoubt = change.apply(value);
            finishWrite();
        });
    }

    boolean updateUnlessLost(UnaryOperator<T> change) {
        try {
            update(change);
        } catch (EngineException e) {
            if (!lost) {
                throw e;
            }
        }
        return !lost;
    }

    /** Finishes any write that a cancelled fiber began, so that {@link #value} is what is stored. */
    void settle() {
        oneWriter.hold(this::finishWrite);
    }

    private void finishWrite() {
        T wanted = inDoubt;
        if (wanted != null && !lost) {
            byte[] bytes = format.encode(wanted);
            lost = !fibers.retry(() -> tryWrite(bytes), _ -> {});
            if (!lost) {
                value = wanted;
                version++;
                inDoubt = null;
            }
        }
        if (lost) {
            throw EngineException.unavailable("Another node has taken over '" + key + "'");
        }
    }

    /**
     * Writes the value, and tells whether it is stored. After a refusal it checks whether an earlier try of this same
     * write has succeeded.
     */
    private boolean tryWrite(byte[] bytes) {
        return fibers.await(metadata.compareAndSet(key, version, bytes))
                || fibers.await(metadata.read(key))
                        .filter(found -> found.version() == version + 1 && Arrays.equals(found.value(), bytes))
                        .isPresent();
    }
}
