/** A whole cluster on this machine, with one process for each node. */
package dev.windlass.cli.local;
