/** Runs a job inside a test's JVM, on the engine's own loops and state. Start with {@link dev.windlass.testkit.TestKit}. */
package dev.windlass.testkit;
