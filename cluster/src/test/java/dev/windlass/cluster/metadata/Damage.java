package dev.windlass.cluster.metadata;

import dev.windlass.cluster.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** What may happen to a voter's disk while it is down. */
enum Damage {
    ROLLED_BACK,
    WIPED,
    FILES_EMPTIED,
    LOGS_TRUNCATED,
    LOGS_FLIPPED,
    SNAPSHOT_FLIPPED,
    EPOCHS_RAISED;

    /** Keeps the copy to which {@link #ROLLED_BACK} returns. */
    static void backUp(Path disk) throws IOException {
        copy(disk, backupOf(disk));
    }

    void applyTo(Path disk, RandomGenerator random) throws IOException {
        switch (this) {
            case ROLLED_BACK -> copy(backupOf(disk), disk);
            case WIPED -> DurableFiles.deleteTree(disk);
            case FILES_EMPTIED -> edit(disk, ".*", _ -> new byte[0]);
            case LOGS_TRUNCATED -> edit(disk, "log.*", bytes -> Arrays.copyOf(bytes, placeIn(bytes, random)));
            case LOGS_FLIPPED -> edit(disk, "log.*", bytes -> flip(bytes, random));
            case SNAPSHOT_FLIPPED -> edit(disk, "snapshot.*", bytes -> flip(bytes, random));
            case EPOCHS_RAISED -> {
                LOGS_TRUNCATED.applyTo(disk, random);
                edit(disk, ".*Epoch", _ -> new byte[] {'9', '9'});
            }
        }
    }

    private static void edit(Path disk, String names, UnaryOperator<byte[]> change) throws IOException {
        for (Path file : DurableFiles.list(History.directoryIn(disk))) {
            if (file.getFileName().toString().matches(names) && Files.size(file) > 0) {
                Files.write(file, change.apply(Files.readAllBytes(file)));
            }
        }
    }

    private static byte[] flip(byte[] bytes, RandomGenerator random) {
        bytes[placeIn(bytes, random)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        return bytes;
    }

    /** Picks a place before the zeros with which a log is padded. */
    private static int placeIn(byte[] bytes, RandomGenerator random) {
        int used = bytes.length;
        while (used > 1 && bytes[used - 1] == 0) {
            used--;
        }
        return random.nextInt(used);
    }

    private static Path backupOf(Path disk) {
        return disk.resolveSibling("backup");
    }

    private static void copy(Path from, Path to) throws IOException {
        DurableFiles.deleteTree(to);
        List<Path> paths;
        try (Stream<Path> walk = Files.walk(from)) {
            paths = walk.toList();
        }
        for (Path path : paths) {
            Files.copy(path, to.resolve(from.relativize(path)));
        }
    }
}
