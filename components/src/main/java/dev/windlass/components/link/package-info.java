/** Accounts and links, as values and as rows. */
package dev.windlass.components.link;
