/** The entry to every command. */
package dev.windlass.cli;
