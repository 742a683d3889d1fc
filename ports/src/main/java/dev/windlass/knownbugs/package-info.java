/** Marks the tests of bugs that are still open. */
package dev.windlass.knownbugs;
