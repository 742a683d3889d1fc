/** The commands that read published windows, and print the answers as tables. */
package dev.windlass.cli.remote.reads;
