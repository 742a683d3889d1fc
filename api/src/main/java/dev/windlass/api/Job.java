package dev.windlass.api;

/**
 * A program for the engine. Every node builds its own copy, and all copies must define the same dataflow.
 *
 * <p>The engine calls a job's functions from many threads, and calls them again for the same data after a failure. So
 * they keep nothing outside the state that the engine hands them, and have no other effects.
 */
@FunctionalInterface
public interface Job {
    void define(Dataflow flow);
}
