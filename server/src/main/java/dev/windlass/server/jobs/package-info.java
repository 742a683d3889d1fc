/** Finds and loads the job that a user names, and turns its records and stores into text and back. */
package dev.windlass.server.jobs;
