/** What a node offers to the program around it. */
package dev.windlass.engine.calls;
