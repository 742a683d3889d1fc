package dev.windlass.engine.state;

/**
 * What tables, archives and sets have in common: a history of versions, whose newest can be rolled back and whose
 * oldest can be forgotten.
 */
interface Part extends AutoCloseable {
    /** Starts the pass that leads to a version. */
    void begin(Version version);

    void rollBackTo(Version version);

    /** Frees what only earlier versions need. */
    void forgetBefore(Version version);

    /** Moves one page that is seldom read to the disk, and tells whether there was one. */
    boolean spill();

    /** Returns about how many bytes the newest version would take in a checkpoint. */
    long contentBytes();

    @Override
    void close();
}
