package dev.windlass.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.fixtures.Launch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Runs the examples of a page of the docs as they stand there, with their files in a folder. */
public record DocExamples(String page, Path folder) {
    /** Returns the output of the first example in a language, which must succeed. */
    public String run(String urls, String language, String... interpreter) throws IOException, InterruptedException {
        Matcher block = Pattern.compile("(?s)```" + language + "\n(.*?)```")
                .matcher(Files.readString(Launch.LAUNCHER.resolveSibling("docs").resolve(page)));
        assertThat(block.find()).isTrue();
        Path script = Files.writeString(folder.resolve("Example." + language), block.group(1));
        ProcessBuilder builder = new ProcessBuilder(Stream.concat(Stream.of(interpreter), Stream.of(script.toString()))
                .toList());
        builder.environment().put("WINDLASS_URL", urls);
        builder.environment().put("no_proxy", "127.0.0.1");
        Process process = builder.redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        return output;
    }
}
