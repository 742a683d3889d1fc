/** Runs the components job or any other over a file, inside this process or on a cluster that lasts for the one command. */
package dev.windlass.cli.run;
