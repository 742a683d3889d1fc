/** Keeps apart what one loop does for each of the windows that share it. */
package dev.windlass.components.contraction.backlog;
