/** The commands for operators: status, nodes, the clock, the job, tokens, backups and exports. */
package dev.windlass.cli.remote.operations;
