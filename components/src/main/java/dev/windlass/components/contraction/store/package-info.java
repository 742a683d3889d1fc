/**
 * What contraction stores. Memory holds three fields for each account, in the
 * {@link dev.windlass.components.contraction.store.Forest}. What is needed only for paths, histories and lists of
 * members is on disk, in archives.
 */
package dev.windlass.components.contraction.store;
