/**
 * Connected components of a graph that only grows, as two {@linkplain dev.windlass.components.ComponentsJob jobs} with
 * the same answers. Both are written against the public API alone.
 */
package dev.windlass.components;
