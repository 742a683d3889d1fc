/** Free ports for tests that run side by side. */
package dev.windlass.ports;
