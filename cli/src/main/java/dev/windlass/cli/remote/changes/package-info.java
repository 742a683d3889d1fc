/** The commands that change lists and tags, and take links back. */
package dev.windlass.cli.remote.changes;
