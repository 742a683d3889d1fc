package dev.windlass.server.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.api.JobPlan;
import dev.windlass.api.SourceFormat;
import java.io.IOException;
import java.io.InputStream;
import java.net.JarURLConnection;
import java.net.URI;
import java.net.URL;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.CodeSource;
import java.util.Map;
import java.util.TreeMap;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OverwrittenJarTest {
    @TempDir
    private Path directory;

    @Test
    void aRunningJobKeepsTheClassesThatItStartedWith() throws Exception {
        compile(1);
        Path jar = pack("fees.jar", "", "Fees", "Fees$Kind", "Fees$Payment", "Fees$Late");
        JobPlan running = load(jar);

        compile(2);
        pack("fees.jar", "", "Fees", "Fees$Kind", "Fees$Payment", "Fees$Late");

        assertThat(feeOf(running)).isEqualTo(1);
        try (InputStream resource = loaderOf(running).getResourceAsStream("Fees$Late.class")) {
            assertThat(resource).isNotEmpty();
        }
        assertThat(feeOf(load(jar))).isEqualTo(2);
    }

    @Test
    void aJarThatTheManifestNamesIsPartOfTheBuild() throws Exception {
        compile(1);
        Path jar = pack("fees.jar", "missing.jar library.jar", "Fees", "Fees$Kind", "Fees$Payment");
        pack("library.jar", "fees.jar", "Fees$Late");
        JobPlan running = load(jar);
        assertThat(load(jar).build()).isEqualTo(running.build());

        compile(2);
        pack("library.jar", "fees.jar", "Fees$Late");

        assertThat(load(jar).build()).isNotEqualTo(running.build());
        assertThat(feeOf(running)).isEqualTo(1);
    }

    @Test
    void aJobSeesItsJarAsAnyJavaProgramDoes() throws Exception {
        compile(1);
        Path jar = pack("our fees+1.jar", "", "Fees", "Fees$Kind", "Fees$Payment", "Fees$Late");
        byte[] late = Files.readAllBytes(directory.resolve("Fees$Late.class"));
        ClassLoader loader = loaderOf(load(jar));
        URL resource = loader.getResource("Fees$Late.class");

        CodeSource source = loader.loadClass("Fees").getProtectionDomain().getCodeSource();
        assertThat(Path.of(source.getLocation().toURI())).isEqualTo(jar);
        try (FileSystem files = FileSystems.newFileSystem(resource.toURI(), Map.of())) {
            assertThat(files.getPath("Fees$Late.class")).hasBinaryContent(late);
        }
        try (JarFile listed = ((JarURLConnection) resource.openConnection()).getJarFile()) {
            assertThat(listed.stream().map(JarEntry::getName)).contains("Fees$Kind.class");
        }
        assertThat(resource.openConnection().getContentLength()).isEqualTo(late.length);
        assertThat(loader.getResource(jar.toUri().toString())).isNull();

        compile(2);
        pack("our fees+1.jar", "", "Fees$Late");
        assertThat(resource.openStream()).hasBinaryContent(late);
    }

    @Test
    void whatTheManifestNamesAndIsNoJarIsPassedOver() throws Exception {
        compile(1);
        Files.writeString(directory.resolve("library.pom"), "<project/>");
        Files.createDirectory(directory.resolve("my classes"));
        Files.move(directory.resolve("Fees$Late.class"), directory.resolve("my classes/Fees$Late.class"));
        pack("library[1].jar", "", "Fees$Payment");
        URI kinds = pack("kinds.jar", "", "Fees$Kind").toUri();

        String classPath = "library.pom lib\\a.jar 100% other:a.jar library[1].jar my%20classes/ " + kinds;

        assertThat(feeOf(load(pack("fees.jar", classPath, "Fees")))).isEqualTo(1);
    }

    private static JobPlan load(Path jar) {
        return new JobSpec("Fees", jar.toString(), new TreeMap<>()).load();
    }

    private static ClassLoader loaderOf(JobPlan job) {
        return ((SourceFormat<?>) job.input())
                .schema()
                .columns()
                .getLast()
                .type()
                .getClassLoader();
    }

    private static Object feeOf(JobPlan job) throws ReflectiveOperationException {
        return loaderOf(job).loadClass("Fees$Late").getMethod("fee").invoke(null);
    }

    private void compile(int fee) throws IOException {
        Path source = Files.writeString(directory.resolve("Fees.java"), """
            import dev.windlass.api.*;
            import dev.windlass.api.keyed.*;
            public class Fees implements Job {
                public enum Kind { CARD }
                public record Payment(String account, Kind kind) {}
                public static class Late { public static int fee() { return %d; } }
                public void define(Dataflow flow) {
                    KeyedLoop.over(flow.source(Payment.class), String.class, Long.class, (paid, to) -> {}).entry(key -> {});
                }
            }
            """.formatted(fee));
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, "-proc:none", source.toString()))
                .isZero();
    }

    /** Writes in place, as {@code cp} does. */
    private Path pack(String name, String classPath, String... classes) throws IOException {
        Manifest manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes().put(Attributes.Name.CLASS_PATH, classPath);
        Path jar = directory.resolve(name);
        try (JarOutputStream out = new JarOutputStream(Files.newOutputStream(jar), manifest)) {
            for (String type : classes) {
                out.putNextEntry(new JarEntry(type + ".class"));
                Files.copy(directory.resolve(type + ".class"), out);
            }
        }
        return jar;
    }
}
