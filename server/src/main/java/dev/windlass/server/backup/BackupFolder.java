package dev.windlass.server.backup;

import dev.windlass.cluster.disk.DurableFiles;
import dev.windlass.cluster.disk.OwnerOnly;
import dev.windlass.text.CommandFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;

/** The files of one backup. The list of checksums is written last, so a folder without it is an unfinished backup. */
public record BackupFolder(Path root) {
    private static final String DESCRIPTION = "backup.json";
    private static final String CHECKSUMS = "SHA256SUMS";

    /** Fetches the pages of a backup's partitions from the cluster. */
    public interface Source {
        byte[] page(int partition, long position);

        /** Is called after the last page, and throws if the pages may not fit the description. */
        default void requireUnchanged() {}
    }

    /** A backup of which every byte has been checked. {@code id} tells it from any other. */
    public record Verified(Description description, long id) {}

    /** Writes a backup into a folder that is new or empty, and returns once it is durable. Only this user may read it. */
    public void write(
            Description description,
            Source source,
            Function<String, Optional<byte[]>> watchlists,
            Partitions partitions)
            throws IOException, InterruptedException {
        OwnerOnly.applyToProcess();
        if (!Files.exists(root)) {
            DurableFiles.createDirectories(root);
        } else if (!Files.isDirectory(root) || !DurableFiles.list(root).isEmpty()) {
            throw new CommandFailure(root + " is not an empty folder, and a backup never overwrites anything");
        }
        Files.write(root.resolve(DESCRIPTION), description.toJson(), StandardOpenOption.CREATE_NEW);
        SortedMap<String, String> sums = new ConcurrentSkipListMap<>();
        byte[] json = description
                .withSavedWatchlists(writeWatchlists(description, watchlists, partitions, sums))
                .toJson();
        Files.write(root.resolve(DESCRIPTION), json);
        sums.put(DESCRIPTION, Checksums.of(json));
        partitions.forEach(description, partition -> {
            PageFile file = pages(partition);
            sums.put(nameOf(partition), file.write(position -> source.page(partition, position)));
            // Sync each file at once, since gigabytes of unwritten pages would hold up the syncs of a node on the same
            // disk.
            DurableFiles.sync(file.path());
        });
        source.requireUnchanged();
        DurableFiles.syncTree(root);
        DurableFiles.replace(root.resolve(CHECKSUMS), new Checksums(sums).toText());
    }

    /**
     * Writes each watchlist to a file, and returns the names of those that have not been deleted meanwhile. The
     * files are numbered without gaps.
     */
    private List<String> writeWatchlists(
            Description description,
            Function<String, Optional<byte[]>> watchlists,
            Partitions partitions,
            Map<String, String> sums)
            throws IOException, InterruptedException {
        List<String> names = description.savedWatchlists();
        SortedMap<Integer, String> fetched = new ConcurrentSkipListMap<>();
        partitions.forEachWatchlist(description, list -> {
            Optional<byte[]> saved = watchlists.apply(names.get(list));
            if (saved.isPresent()) {
                Files.write(root.resolve(nameOfWatchlist(list)), saved.get(), StandardOpenOption.CREATE_NEW);
                fetched.put(list, Checksums.of(saved.get()));
            }
        });
        List<String> kept = new ArrayList<>();
        for (Map.Entry<Integer, String> list : fetched.entrySet()) {
            String file = nameOfWatchlist(kept.size());
            Files.move(root.resolve(nameOfWatchlist(list.getKey())), root.resolve(file));
            sums.put(file, list.getValue());
            kept.add(names.get(list.getKey()));
        }
        return kept;
    }

    /** Reads the description alone. */
    public Description describe() {
        Path file = root.resolve(DESCRIPTION);
        try {
            return Description.fromJson(Files.readAllBytes(file));
        } catch (IOException e) {
            throw new CommandFailure(root + " is not a backup: " + DESCRIPTION + " is missing or cannot be read", e);
        } catch (IllegalArgumentException e) {
            throw new CommandFailure(file + ": " + e.getMessage(), e);
        }
    }

    /** Reads every file, and throws a {@link CommandFailure} that names the first fault. */
    public Verified verify(Partitions partitions) throws IOException, InterruptedException {
        Description description = describe();
        if (!Files.exists(root.resolve(CHECKSUMS))) {
            throw new CommandFailure("The backup in " + root + " was never finished: it has no " + CHECKSUMS);
        }
        Checksums sums = Checksums.parse(Files.readAllBytes(root.resolve(CHECKSUMS)));
        require(sums, DESCRIPTION, Checksums.of(Files.readAllBytes(root.resolve(DESCRIPTION))));
        partitions.forEachWatchlist(
                description, list -> require(sums, nameOfWatchlist(list), Checksums.of(watchlist(list))));
        partitions.forEach(
                description,
                partition -> require(sums, nameOf(partition), pages(partition).check()));
        return new Verified(description, sums.id());
    }

    public PageFile pages(int partition) {
        return new PageFile(root.resolve(nameOf(partition)));
    }

    /** Reads the watchlist that has a given index in the backup's description. */
    public byte[] watchlist(int list) throws IOException {
        return Files.readAllBytes(root.resolve(nameOfWatchlist(list)));
    }

    private void require(Checksums sums, String name, String actual) {
        String expected = sums.byFile().get(name);
        if (expected == null) {
            throw new CommandFailure(root.resolve(CHECKSUMS) + " is cut short or damaged: it does not list " + name);
        }
        if (!expected.equals(actual)) {
            throw new CommandFailure(
                    root.resolve(name) + " does not match " + CHECKSUMS + ": it is damaged, or from another backup");
        }
    }

    /**
     * Names a watchlist's file by its index and not by its name, since some file systems take two names that differ
     * in case for one.
     */
    private static String nameOfWatchlist(int list) {
        return String.format(Locale.ROOT, "watchlist-%04d.bin", list);
    }

    private static String nameOf(int partition) {
        return String.format(Locale.ROOT, "partition-%05d.pages", partition);
    }
}
