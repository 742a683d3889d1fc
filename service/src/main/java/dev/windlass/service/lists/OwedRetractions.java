package dev.windlass.service.lists;

import dev.windlass.engine.platform.Metadata;
import dev.windlass.engine.wire.StoredFormat;
import dev.windlass.server.stored.StoredValue;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The retractions that are to follow a denial, from before that is stored until they are made or given up. */
public final class OwedRetractions {
    private static final StoredFormat<All> FORMAT =
            new StoredFormat<>("list of retractions that follow a denial", All.class, "OwedRetractions");

    /**
     * Part of the stored format.
     *
     * @param call tells apart the calls that repeat one request
     */
    public record Owed(long call, String key, List<String> accounts, String reason) {}

    record All(List<Owed> owed) {}

    private final StoredValue<All> stored;

    public OwedRetractions(Metadata metadata) {
        stored = new StoredValue<>(metadata, "server.owed-retractions", FORMAT, new All(List.of()));
    }

    public List<Owed> all() {
        return stored.read().owed();
    }

    /** Returns false, and adds nothing, if its key is owed a retraction of other accounts. */
    public boolean add(Owed one) {
        Set<String> accounts = Set.copyOf(one.accounts());
        Predicate<Owed> isRival = each -> each.key().equals(one.key()) && !accounts.equals(Set.copyOf(each.accounts()));
        All after = stored.update(before -> before.owed().stream().anyMatch(isRival)
                ? before
                : new All(Stream.concat(before.owed().stream(), Stream.of(one))
                        .distinct()
                        .toList()));
        return after.owed().contains(one);
    }

    public void remove(Owed one) {
        var _ = stored.update(before ->
                new All(before.owed().stream().filter(each -> !each.equals(one)).toList()));
    }
}
