/**
 * What the commands that talk to a running cluster have in common. The packages below hold the commands, which use the
 * Java client and nothing of the node.
 */
package dev.windlass.cli.remote;
