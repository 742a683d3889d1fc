package dev.windlass.checker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.ports.FreePorts;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs {@code windlass check local}. */
final class LocalChecks {
    private LocalChecks() {}

    static void assertPasses(Path directory, String scenario, String... options) {
        var report = new StringWriter();
        var arguments = new ArrayList<>(List.of(
                "local",
                scenario,
                "--dir=" + directory.resolve("run"),
                "--launcher=" + Path.of(System.getProperty("windlass.root"), "windlass"),
                "--port=" + FreePorts.forNodes(6),
                "--window=2s",
                "--rate=1000",
                "--max-late-share=0",
                "--min-windows=10"));
        arguments.addAll(List.of(options));

        int exitCode =
                Main.commandLine().setOut(new PrintWriter(report, true)).execute(arguments.toArray(String[]::new));

        System.out.println(report);
        assertThat(exitCode).as("%s%nThe logs are in %s", report, directory).isZero();
    }
}
