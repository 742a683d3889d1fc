/** The commands that talk to a running cluster. They use the Java client and nothing of the node. */
package dev.windlass.cli.remote;
