package dev.windlass.checker.faults;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.commons.io.FileUtils;

/** The ways in which one of a stopped node's files is damaged. */
enum Damage {
    EMPTIED,
    TRUNCATED,
    BIT_FLIPPED;

    /** Damages a file drawn from those that hold anything, and returns it. */
    Path inflict(Path data, SplittableRandom random) throws IOException {
        List<File> files = FileUtils.listFiles(data.toFile(), null, true).stream()
                .filter(file -> file.length() > 0)
                .sorted()
                .toList();
        File victim = files.get(random.nextInt(files.size()));
        try (var file = new RandomAccessFile(victim, "rw")) {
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
        return victim.toPath();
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
