/** The command line. Each subpackage holds one part of what it runs. */
package dev.windlass.server;
