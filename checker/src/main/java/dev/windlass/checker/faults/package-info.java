/** Decides which faults a local cluster meets, records them, and waits for its recovery. */
package dev.windlass.checker.faults;
