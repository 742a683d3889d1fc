/**
 * What contraction stores. Memory holds three fields for each account, in the {@link
 * dev.windlass.components.contraction.store.Forest}. All that only explains or lists a component is in archives.
 */
package dev.windlass.components.contraction.store;
