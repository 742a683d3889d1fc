/**
 * Reads links from files as people save them, for every command that takes one.
 *
 * <p>{@link dev.windlass.server.files.LinkFile} is the way in. It works out the file's layout from a sample of its first
 * rows, reads every row into a link or a refusal, and hands the links back in the order of their windows.
 */
package dev.windlass.server.files;
