package dev.windlass.harness;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.apache.commons.io.FileUtils;

/** The ways in which one of a stopped node's files is damaged. */
public enum Damage {
    EMPTIED,
    TRUNCATED,
    BIT_FLIPPED;

    public static Damage draw(SplittableRandom random) {
        return values()[random.nextInt(values().length)];
    }

    /**
     * Draws one of the directory's entries, and then a file in it. The local copies of state are so many that a draw from
     * all files would seldom hit a ledger or the metadata.
     */
    public static Path drawFile(Path data, SplittableRandom random) {
        List<List<Path>> groups = List.copyOf(filesIn(data).stream()
                .collect(groupingBy(file -> data.relativize(file).getName(0), TreeMap::new, toList()))
                .values());
        List<Path> group = groups.get(random.nextInt(groups.size()));
        return group.get(random.nextInt(group.size()));
    }

    /** Returns the files that hold anything. */
    public static List<Path> filesIn(Path folder) {
        if (!Files.isDirectory(folder)) {
            return List.of();
        }
        return FileUtils.listFiles(folder.toFile(), null, true).stream()
                .filter(file -> file.length() > 0)
                .map(File::toPath)
                .sorted()
                .toList();
    }

    public void inflict(Path victim, SplittableRandom random) throws IOException {
        try (var file = new RandomAccessFile(victim.toFile(), "rw")) {
            long position = random.nextLong(usedLength(file));
            switch (this) {
                case EMPTIED -> file.setLength(0);
                case TRUNCATED -> file.setLength(position);
                case BIT_FLIPPED -> {
                    file.seek(position);
                    int flipped = file.read() ^ (1 << random.nextInt(Byte.SIZE));
                    file.seek(position);
                    file.write(flipped);
                }
            }
        }
    }

    /** Logs are padded with zeros ahead of their writer, and damage out there would test nothing. */
    private static long usedLength(RandomAccessFile file) throws IOException {
        byte[] block = new byte[64 * 1024];
        for (long start = (file.length() - 1) / block.length * block.length; start >= 0; start -= block.length) {
            int length = (int) Math.min(block.length, file.length() - start);
            file.seek(start);
            file.readFully(block, 0, length);
            for (int i = length - 1; i >= 0; i--) {
                if (block[i] != 0) {
                    return start + i + 1;
                }
            }
        }
        return file.length();
    }
}
