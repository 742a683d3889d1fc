package dev.windlass.cluster;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** Names the program that this process runs. */
public final class Release {
    /** The version and a checksum of Windlass's own jars, such as {@code 0.3.0+5f1c09ab}, so that two builds of a version differ. */
    public static final String NAME = "%s+%08x"
            .formatted(
                    Objects.requireNonNullElse(Release.class.getPackage().getImplementationVersion(), "unpackaged"),
                    checksumOf(ownJars()));

    private Release() {}

    private static List<Path> ownJars() {
        return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
                .map(Path::of)
                .filter(entry -> String.valueOf(entry.getFileName()).matches("windlass-.*\\.jar"))
                .filter(Files::isRegularFile)
                .sorted(Comparator.comparing(entry -> String.valueOf(entry.getFileName())))
                .toList();
    }

    private static long checksumOf(List<Path> jars) {
        CRC32C checksum = new CRC32C();
        for (Path jar : jars) {
            try {
                checksum.update(Files.readAllBytes(jar));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return checksum.getValue();
    }
}
