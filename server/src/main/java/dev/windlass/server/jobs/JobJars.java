package dev.windlass.server.jobs;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.windlass.api.Job;
import dev.windlass.server.CommandFailure;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.net.URLConnection;
import java.net.URLDecoder;
import java.net.URLStreamHandler;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.StringTokenizer;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.zip.ZipException;

/**
 * A job's jar, and those that its manifest names, as they were when the job was loaded. Classes are read as the job first needs them,
 * so they come from private copies. Otherwise a jar that is overwritten meanwhile would mix two builds under one hash.
 */
final class JobJars {
    private static final int BUFFER_BYTES = 64 << 10;

    private final List<URL> classPath = new ArrayList<>();
    private final Set<Path> seen = new HashSet<>();
    private final HashStream64 hash = Hashing.xxh3_64().hashStream();

    /** {@code jar} is empty for a job that is on the class path. */
    JobJars(String jar) throws IOException {
        if (jar.isEmpty()) {
            hash.putInt(0);
        } else {
            add(Path.of(jar));
        }
    }

    /** It stays open, as do the copies. They have no names, so they go with the process. */
    ClassLoader newLoader() {
        return new URLClassLoader(classPath.toArray(URL[]::new), Job.class.getClassLoader());
    }

    /** Returns a hash that has taken in all of the jars' bytes. */
    HashStream64 hash() {
        return hash.copy();
    }

    private void add(Path jar) throws IOException {
        if (Files.isDirectory(jar)) {
            classPath.add(jar.toUri().toURL());
        } else if (Files.isRegularFile(jar) && seen.add(jar.normalize())) {
            JarFile copy = openCopy(jar);
            classPath.add(URL.of(URI.create("job-jar-" + seen.size() + ":/"), new Entries(copy)));
            Manifest manifest = copy.getManifest();
            String named =
                    manifest == null ? null : manifest.getMainAttributes().getValue(Attributes.Name.CLASS_PATH);
            for (var names = new StringTokenizer(named == null ? "" : named); names.hasMoreTokens(); ) {
                add(Path.of(jar.toUri().resolve(names.nextToken())));
            }
        }
    }

    private JarFile openCopy(Path jar) throws IOException {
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
            return new JarFile(copy.toFile(), /* verify= */ true, JarFile.OPEN_READ, JarFile.runtimeVersion());
        } catch (ZipException e) {
            throw new CommandFailure(jar + " is not a whole jar: " + e.getMessage(), e);
        } finally {
            Files.deleteIfExists(copy);
            Files.delete(copy.resolveSibling(""));
        }
    }

    /** Shows an open jar to a class loader as a directory. */
    private static final class Entries extends URLStreamHandler {
        private final JarFile jar;

        Entries(JarFile jar) {
            this.jar = jar;
        }

        @Override
        protected URLConnection openConnection(URL place) throws IOException {
            String name = URLDecoder.decode(place.getPath().substring(1).replace("+", "%2B"), StandardCharsets.UTF_8);
            JarEntry entry = jar.getJarEntry(name);
            if (entry == null) {
                throw new FileNotFoundException(name);
            }
            return new URLConnection(place) {
                @Override
                public void connect() {}

                @Override
                public InputStream getInputStream() throws IOException {
                    return jar.getInputStream(entry);
                }
            };
        }
    }
}
