/** Lists all that a window holds of links, accounts and tags, so that another cluster can be given the same. It changes nothing. */
package dev.windlass.components.contraction.export;
