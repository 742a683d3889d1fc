package dev.windlass.engine.replica;

import dev.windlass.engine.state.Version;

/**
 * How much of a state journal counts, as its owner knows at one moment.
 *
 * @param published the journal holds all committed passes over this window and the earlier ones
 * @param lastPass the last pass that has not been dropped. Of the published windows, the commits hold exactly the
 *     passes up to it.
 */
public record Committed(long published, Version lastPass) {}
