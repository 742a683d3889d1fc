/** Checks a history against each promise, with a union-find of its own. */
package dev.windlass.checker.verify;
