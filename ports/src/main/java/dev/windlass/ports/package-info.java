/** Free ports and waits for processes, for tests that run side by side. */
package dev.windlass.ports;
