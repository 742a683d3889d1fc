/**
 * Reads links from files as people save them, for every command that takes one.
 *
 * <p>{@link dev.windlass.files.LinkFile} is the way in for links, and {@link
 * dev.windlass.files.RecordFile} for the input of any job. Each works out the file's layout from its first rows, stops
 * if they can be read in two ways, turns every row into a record or a refusal, and sorts the records by window.
 */
package dev.windlass.files;
