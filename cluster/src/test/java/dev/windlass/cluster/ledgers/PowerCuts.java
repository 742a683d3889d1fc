package dev.windlass.cluster.ledgers;

import dev.windlass.cluster.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/** A device that notes what has been synced in one directory, fails from some sync on, and can then lose any of the rest. */
final class PowerCuts implements Syncer.Device {
    private static final int SECTOR_BYTES = 512;

    private final Path directory;
    private final Map<Path, Long> syncedBytes = new HashMap<>();
    private final Set<Path> syncedNames = new HashSet<>();
    private int syncsLeft = Integer.MAX_VALUE;

    PowerCuts(Path directory) {
        this.directory = directory;
    }

    synchronized void failAfter(int syncs) {
        syncsLeft = syncs;
    }

    @Override
    public synchronized void sync(Path path) throws IOException {
        if (syncsLeft-- <= 0) {
            throw new IOException("The power is off");
        }
        if (path.equals(directory)) {
            syncedNames.addAll(DurableFiles.list(directory));
        } else {
            syncedBytes.put(path, Files.size(path));
        }
    }

    /** Drops some unsynced names, cuts unsynced ends, and overwrites unsynced sectors. The store must be closed. */
    synchronized void cut(SplittableRandom random) throws IOException {
        for (Path file : DurableFiles.list(directory)) {
            if (!syncedNames.contains(file) && random.nextBoolean()) {
                Files.delete(file);
                continue;
            }
            byte[] bytes = Files.readAllBytes(file);
            int synced = Math.toIntExact(syncedBytes.getOrDefault(file, 0L));
            bytes = random.nextBoolean() ? bytes : Arrays.copyOf(bytes, random.nextInt(synced, bytes.length + 1));
            for (int lost = random.nextInt(4); lost > 0 && synced < bytes.length; lost--) {
                int start = random.nextInt(synced, bytes.length);
                Arrays.fill(bytes, start, Math.min(bytes.length, start + SECTOR_BYTES), (byte) random.nextInt(-1, 1));
            }
            Files.write(file, bytes);
        }
        syncedBytes.clear();
        syncedNames.clear();
        for (Path file : DurableFiles.list(directory)) {
            syncedNames.add(file);
            syncedBytes.put(file, Files.size(file));
        }
    }
}
