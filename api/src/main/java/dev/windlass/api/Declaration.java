package dev.windlass.api;

/** A part of a job that all nodes know by name. A job {@linkplain Dataflow#declare declares} each before using it. */
public sealed interface Declaration
        permits Aggregate, ArchiveSpec, Channel, DueWindows, Query, SetsSpec, TableSpec, Declaration.Unstable {
    /** Returns a name that no other declaration of the job has. State is stored under it. */
    String name();

    /** A declaration of one of the types in {@code dev.windlass.api.unstable}. The engine ignores any other implementation. */
    non-sealed interface Unstable extends Declaration {}
}
