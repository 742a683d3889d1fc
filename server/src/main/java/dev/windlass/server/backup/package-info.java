/** A backup as an operator holds it: a folder with a description, a file for each partition, and their checksums. */
package dev.windlass.server.backup;
