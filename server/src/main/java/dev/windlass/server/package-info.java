/** HTTP, security and nodes, for any job. */
package dev.windlass.server;
