/**
 * Writes and reads records as the Protocol Buffers messages of {@code src/main/proto}.
 *
 * <p>A record is bound to its message by the names of its components, when it is first used. Only the schema's numbers
 * and types reach the bytes.
 */
package dev.windlass.engine.schema;
