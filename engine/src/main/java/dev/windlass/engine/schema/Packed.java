package dev.windlass.engine.schema;

import dev.windlass.api.Rows;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Has a record's {@link Rows} {@linkplain Rows#writePackedTo packed}. That pays for rows that are synced three times and
 * kept, but not for those that cross the network once.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Packed {}
