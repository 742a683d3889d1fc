/**
 * Limits which links make rings: by their kinds, and by caps on the neighbours of ids. This package counts those neighbours, and {@link
 * dev.windlass.components.contraction.store.Binding} decides from the result.
 */
package dev.windlass.components.contraction.caps;
