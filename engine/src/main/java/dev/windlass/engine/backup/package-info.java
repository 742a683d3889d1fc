/**
 * Copies one published window out of a cluster, page by page, and into an empty one.
 *
 * <p>A partition's pages are its state as of the window before, and then the window's own changes, because reads such as
 * growth compare the two. They depend on nothing but the window, so any owner of the partition gives the same ones.
 */
package dev.windlass.engine.backup;
