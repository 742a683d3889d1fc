package dev.windlass.service.lists;

import dev.windlass.components.contraction.tags.TagRows;
import dev.windlass.engine.platform.Metadata;
import dev.windlass.engine.wire.StoredFormat;
import dev.windlass.server.stored.ListFullException;
import dev.windlass.server.stored.StoredValue;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;

/**
 * Keeps a cluster within its number of tags. The job's state has the names too, but learns of one only after its change has been
 * confirmed, when it is too late to refuse it. A name keeps its place for good.
 */
public final class TagNames {
    private static final StoredFormat<Names> FORMAT = new StoredFormat<>("list of tags", Names.class, "TagNames");

    /** Part of the stored format. */
    record Names(List<String> names) {}

    private final StoredValue<Names> stored;
    private volatile List<String> known = List.of();

    public TagNames(Metadata metadata) {
        stored = new StoredValue<>(metadata, "server.tag-names", FORMAT, new Names(List.of()));
    }

    /** Tells whether this node has seen a name get a place. */
    public boolean isKnown(String name) {
        return known.contains(name);
    }

    /**
     * Returns once a name has a place, or throws a {@link ListFullException}.
     *
     * @param inState returns the names that have one without this call, from prefixes and from a backup
     */
    public void admit(String name, Supplier<Collection<String>> inState) {
        Collection<String> others = inState.get();
        known = stored.update(before -> {
                    Set<String> all = new TreeSet<>(before.names());
                    all.addAll(others);
                    all.add(name);
                    ListFullException.requireAtMost(TagRows.MAX_TAGS, all.size(), "A cluster", "tags");
                    return new Names(List.copyOf(all));
                })
                .names();
    }
}
