/** Lists a window's links, accounts and tags, so that they can be loaded into another cluster. It changes nothing. */
package dev.windlass.components.contraction.export;
