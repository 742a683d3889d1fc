/**
 * Reads what releases 0.1.0 and 0.2.0 stored, which had no schema.
 *
 * <p>Their layout followed from the records here, so the order and the types of the components, and the names of enum
 * constants and of the members of sealed interfaces, must never change. The names of components tie them to the schema,
 * through which they become today's records. A field that they lack reads as zero or empty.
 */
package dev.windlass.engine.released;
