package dev.windlass.server.jobs;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.windlass.text.CommandFailure;
import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.net.URLClassLoader;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.StringTokenizer;
import java.util.jar.Attributes;
import java.util.jar.Manifest;
import java.util.zip.ZipException;

/**
 * A job's jar, and those that its manifest names, as they were when the job was loaded. Classes are read as the job first needs them,
 * so they come from private copies. Otherwise a jar that is overwritten meanwhile would mix two builds under one hash.
 */
final class JobJars {
    private static final int BUFFER_BYTES = 64 << 10;

    private final List<JobLoader.Source> classPath = new ArrayList<>();
    private final Set<Path> seen = new HashSet<>();
    private final HashStream64 hash = Hashing.xxh3_64().hashStream();

    /** {@code jar} is empty for a job that is on the class path. */
    JobJars(String jar) throws IOException {
        if (jar.isEmpty()) {
            hash.putInt(0);
        } else {
            try {
                add(Path.of(jar).toAbsolutePath());
            } catch (ZipException e) {
                throw new CommandFailure(jar + " is not a whole jar: " + e.getMessage(), e);
            }
        }
    }

    /**
     * Returns a class loader for the jars. It is never closed, nor are the copies. Those have no names on disk, so
     * they vanish with the process.
     */
    ClassLoader newLoader() {
        return new JobLoader(classPath);
    }

    /** Returns a hash that has taken in all of the jars' bytes. */
    HashStream64 hash() {
        return hash.copy();
    }

    private void add(Path jar) throws IOException {
        if (Files.isDirectory(jar)) {
            URL location = jar.toUri().toURL();
            classPath.add(new JobLoader.Source(
                    location, new URLClassLoader(new URL[] {location})::findResource, new Manifest()));
        } else if (Files.isRegularFile(jar) && seen.add(jar.normalize())) {
            JarCopy copy = openCopy(jar);
            Manifest manifest = Objects.requireNonNullElseGet(copy.getManifest(), Manifest::new);
            classPath.add(new JobLoader.Source(jar.toUri().toURL(), copy::find, manifest));
            String named = manifest.getMainAttributes().getValue(Attributes.Name.CLASS_PATH);
            for (var names = new StringTokenizer(named == null ? "" : named); names.hasMoreTokens(); ) {
                addLibrary(jar, names.nextToken());
            }
        }
    }

    /** Adds a jar that the manifest names. The name is a URL, in which build tools leave characters unescaped. */
    private void addLibrary(Path jar, String name) throws IOException {
        try {
            String path = name.replaceFirst("^file:", "").replace("+", "%2B");
            add(jar.resolveSibling(URLDecoder.decode(path, StandardCharsets.UTF_8))
                    .normalize());
        } catch (ZipException | IllegalArgumentException _) {
            // Like Java itself, pass over what is no jar. Build tools also list POMs and native libraries.
        }
    }

    private JarCopy openCopy(Path jar) throws IOException {
        Path copy = Files.createTempDirectory("windlass-job-").resolve("job.jar");
        try {
            Files.copy(jar, copy);
            try (InputStream in = Files.newInputStream(copy)) {
                for (byte[] piece = in.readNBytes(BUFFER_BYTES);
                        piece.length > 0;
                        piece = in.readNBytes(BUFFER_BYTES)) {
                    hash.putBytes(piece);
                }
            }
            hash.putInt((int) Files.size(copy));
            return new JarCopy(copy, jar);
        } finally {
            Files.deleteIfExists(copy);
            Files.delete(copy.resolveSibling(""));
        }
    }
}
