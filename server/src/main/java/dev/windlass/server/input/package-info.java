/** Turns the body of a request into rows of a job's input. */
package dev.windlass.server.input;
