package dev.windlass.server.jobs;

import dev.windlass.api.Job;
import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.net.URLClassLoader;
import java.security.CodeSigner;
import java.security.CodeSource;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.jar.Manifest;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Loads a job from {@link JobJars}. To the job and its libraries it looks like a loader of the original files. */
final class JobLoader extends URLClassLoader {
    static {
        registerAsParallelCapable();
    }

    private final List<Source> sources;

    /** A jar or a directory. The {@code finder} returns the URL of a resource in it. */
    record Source(URL location, Function<String, @Nullable URL> finder, Manifest manifest) {}

    JobLoader(List<Source> sources) {
        super(sources.stream().map(Source::location).toArray(URL[]::new), Job.class.getClassLoader());
        this.sources = List.copyOf(sources);
    }

    @Override
    public @Nullable URL findResource(String name) {
        return find(name).findFirst().orElse(null);
    }

    @Override
    public Enumeration<URL> findResources(String name) {
        return Collections.enumeration(find(name).toList());
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
        for (Source source : sources) {
            URL place = source.finder().apply(name.replace('.', '/') + ".class");
            if (place != null) {
                try (InputStream in = place.openStream()) {
                    byte[] code = in.readAllBytes();
                    definePackageOf(name, source);
                    return defineClass(
                            name, code, 0, code.length, new CodeSource(source.location(), (CodeSigner[]) null));
                } catch (IOException e) {
                    throw new ClassNotFoundException(name, e);
                }
            }
        }
        throw new ClassNotFoundException(name);
    }

    private Stream<URL> find(String name) {
        return sources.stream().map(source -> source.finder().apply(name)).filter(Objects::nonNull);
    }

    private synchronized void definePackageOf(String className, Source source) {
        String name = className.substring(0, Math.max(0, className.lastIndexOf('.')));
        if (!name.isEmpty() && getDefinedPackage(name) == null) {
            definePackage(name, source.manifest(), source.location());
        }
    }
}
