/** Tags of accounts, and their exact counts for each ring. */
package dev.windlass.components.contraction.tags;
