/**
 * Connected components of a graph of accounts and links, as two {@linkplain dev.windlass.components.ComponentsJob jobs}
 * with the same answers. Both are written against the public API alone.
 */
package dev.windlass.components;
