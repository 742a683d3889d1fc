package dev.windlass.engine.platform;

import java.lang.reflect.Constructor;
import java.util.Optional;
import java.util.concurrent.Executor;

/** Makes virtual threads that run on an executor of the caller's. The JDK has a constructor for that, but does not export it. */
public final class Carriers {
    private static final Optional<Constructor<?>> BUILDER = builderWithScheduler();

    private Carriers() {}

    /**
     * Returns a builder of virtual threads that run on {@code carrier}, or nothing unless the JVM has
     * {@code --add-opens=java.base/java.lang=ALL-UNNAMED}.
     */
    public static Optional<Thread.Builder> on(Executor carrier) {
        return BUILDER.map(constructor -> {
            try {
                return (Thread.Builder) constructor.newInstance(carrier);
            } catch (ReflectiveOperationException e) {
                throw new LinkageError("Cannot create a virtual thread with a scheduler of its own", e);
            }
        });
    }

    private static Optional<Constructor<?>> builderWithScheduler() {
        try {
            Constructor<?> constructor = Thread.ofVirtual().getClass().getDeclaredConstructor(Executor.class);
            return constructor.trySetAccessible() ? Optional.of(constructor) : Optional.empty();
        } catch (NoSuchMethodException _) {
            return Optional.empty();
        }
    }
}
