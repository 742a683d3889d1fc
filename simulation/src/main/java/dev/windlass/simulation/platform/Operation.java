package dev.windlass.simulation.platform;

/** The things that a node asks of its platform. */
public enum Operation {
    CONTROL_FRAME,
    BULK_FRAME,
    COMPUTE,
    SCRATCH_ALLOCATE,
    LEDGER_CREATE,
    LEDGER_APPEND,
    LEDGER_SEAL,
    LEDGER_READ,
    LEDGER_LIST,
    LEDGER_DELETE,
    METADATA_READ,
    METADATA_WRITE,
    METADATA_DELETE
}
