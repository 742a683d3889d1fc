/** What can be asked of a published window, and the shapes of the answers. */
package dev.windlass.components.read;
