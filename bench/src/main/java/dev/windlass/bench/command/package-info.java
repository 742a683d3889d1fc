/** The subcommands of {@code windlass bench}, and their options. */
package dev.windlass.bench.command;
