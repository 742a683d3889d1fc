/** One node: its settings, and the command that puts the platform, the engine, the job and HTTP together. */
package dev.windlass.server.node;
