/** How users spell values, whether on the command line, in a file or over HTTP. */
package dev.windlass.text;
