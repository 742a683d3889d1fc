/**
 * Sorts rows by window, for a pass that several windows share, so that each window's results are stored in its own
 * finish.
 */
package dev.windlass.components.contraction.backlog;
