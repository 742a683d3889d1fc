/** The command line of the outside checker, which knows Windlass only by its HTTP interface and its manual. */
package dev.windlass.checker;
