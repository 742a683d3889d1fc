/** An analyst's reads through each interface: plain HTTP, the Java client and the command line. */
package dev.windlass.bench.desk;
