package dev.windlass.server.jobs;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.JarURLConnection;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URL;
import java.net.URLConnection;
import java.net.URLEncoder;
import java.net.URLStreamHandler;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import org.jspecify.annotations.Nullable;

/**
 * An open copy of a jar, which stands in for the original. Libraries take the URLs of resources apart, so those name the original in
 * the usual way, although they read from the copy.
 */
final class JarCopy extends JarFile {
    private final Path original;
    private final String root;

    JarCopy(Path copy, Path original) throws IOException {
        super(copy.toFile(), /* verify= */ true, OPEN_READ, runtimeVersion());
        this.original = original;
        this.root = "jar:" + original.toUri().toURL().toString().replace("!", "%21") + "!/";
    }

    /** Returns the URL of an entry, if there is one. */
    @Nullable
    URL find(String name) {
        if (getEntry(name) == null) {
            return null;
        }
        String path = URLEncoder.encode(name, StandardCharsets.UTF_8)
                .replace("+", "%20")
                .replace("%2F", "/")
                .replace("%24", "$");
        try {
            return URL.of(URI.create(root + path), new Handler());
        } catch (MalformedURLException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public String getName() {
        return original.toString();
    }

    /** Does nothing, since all URL connections share this jar, and it could not be opened again. */
    @Override
    public void close() {}

    private final class Handler extends URLStreamHandler {
        /** A URL that is made relative to one of ours gets this handler, wherever it points. */
        @Override
        protected URLConnection openConnection(URL place) throws IOException {
            String text = place.toString();
            return text.startsWith(root)
                    ? new Connection(place)
                    : URI.create(text).toURL().openConnection();
        }
    }

    private final class Connection extends JarURLConnection {
        Connection(URL place) throws MalformedURLException {
            super(place);
        }

        @Override
        public void connect() {}

        @Override
        public JarFile getJarFile() {
            return JarCopy.this;
        }

        @Override
        public InputStream getInputStream() throws IOException {
            JarEntry entry = entry();
            if (entry == null) {
                throw new FileNotFoundException(url.toString());
            }
            return JarCopy.this.getInputStream(entry);
        }

        @Override
        public long getContentLengthLong() {
            JarEntry entry = entry();
            return entry == null ? -1 : entry.getSize();
        }

        private @Nullable JarEntry entry() {
            return getEntryName() == null ? null : JarCopy.this.getJarEntry(getEntryName());
        }
    }
}
