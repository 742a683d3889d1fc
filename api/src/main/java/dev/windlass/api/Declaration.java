package dev.windlass.api;

/** A part of a job that all nodes know by name. A job {@linkplain Dataflow#declare declares} each before using it. */
public sealed interface Declaration
        permits Aggregate,
                ArchiveSpec,
                BackedUpInput,
                Channel,
                CoveringInput,
                DueWindows,
                Query,
                RowLimit,
                SetsSpec,
                TableSpec {
    /** Returns a name that no other declaration of the job has. State is stored under it. */
    String name();
}
