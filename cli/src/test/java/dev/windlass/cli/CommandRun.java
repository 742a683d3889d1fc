package dev.windlass.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;

/** The result of running {@code windlass} inside the test's own JVM. */
public record CommandRun(int exitCode, String out, String err) {
    public static synchronized CommandRun of(String... arguments) {
        PrintStream realOut = System.out;
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        StringWriter err = new StringWriter();
        System.setOut(new PrintStream(out, true, UTF_8));
        try {
            int exitCode = Main.commandLine().setErr(new PrintWriter(err, true)).execute(arguments);
            return new CommandRun(exitCode, out.toString(UTF_8), err.toString());
        } finally {
            System.setOut(realOut);
        }
    }
}
