/** What clients sent and saw, and its form on disk. The recorder writes it and the verifier reads it. */
package dev.windlass.checker.history;
