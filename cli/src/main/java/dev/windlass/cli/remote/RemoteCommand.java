package dev.windlass.cli.remote;

import dev.windlass.client.ClientOptions;
import dev.windlass.client.Login;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import dev.windlass.text.CommandFailure;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** What every command that calls a cluster has: its URL, a client, and errors in plain words. */
@SuppressWarnings("NullAway.Init")
public // picocli sets the fields.
abstract class RemoteCommand implements Callable<Integer> {
    /**
     * How long interactive commands retry a call. Someone is waiting at a terminal, and a silence this long more
     * likely means a wrong URL.
     */
    private static final Duration SHORT_PATIENCE = Duration.ofSeconds(15);

    private static final long RETRY_NOTICE_NANOS = Duration.ofSeconds(3).toNanos();

    @Spec
    private CommandSpec spec;

    @Option(
            names = "--url",
            paramLabel = "URL",
            split = ",",
            defaultValue = "${env:WINDLASS_URL:-http://127.0.0.1:7400}",
            description = "Any of the cluster's nodes. Default: WINDLASS_URL, or else http://127.0.0.1:7400."
                    + " A secured cluster needs WINDLASS_TOKEN and WINDLASS_CA.")
    private List<URI> urls;

    private final AtomicLong lastNoticeNanos = new AtomicLong(System.nanoTime());

    /** Does the command's work, and returns its exit code. */
    protected abstract int run(WindlassClient client) throws IOException, InterruptedException;

    @Override
    public final Integer call() throws InterruptedException {
        try (WindlassClient client = connect(SHORT_PATIENCE)) {
            int exitCode = run(client);
            if (System.out.checkError()) {
                throw new CommandFailure("cannot write to standard output");
            }
            return exitCode;
        } catch (WindlassException e) {
            throw new CommandFailure(String.valueOf(e.getMessage()), e);
        } catch (IOException e) {
            throw new CommandFailure("the reply was cut short, so the output is not whole: " + e.getMessage(), e);
        }
    }

    public final WindlassClient connect(Duration patience) {
        try {
            ClientOptions options = ClientOptions.defaults()
                    .withLogin(Login.fromEnvironment())
                    .withPatience(patience)
                    .withOnRetry(this::noticeRetry)
                    .withOnWriterFailure(warning -> err().println(warning));
            return new WindlassClient(urls, adjust(options));
        } catch (IllegalArgumentException e) {
            throw new CommandFailure(String.valueOf(e.getMessage()), e);
        }
    }

    /** Lets a command change the options of its client. */
    protected ClientOptions adjust(ClientOptions options) {
        return options;
    }

    /**
     * Stops the command if it was given any of {@code options}, which would have no effect together with
     * {@code beside}.
     */
    public final void refuse(String beside, String... options) {
        for (String option : options) {
            if (spec.commandLine().getParseResult().hasMatchedOption(option)) {
                throw new CommandFailure(option + " does not go with " + beside);
            }
        }
    }

    protected final ParameterException wrongUsage(String message) {
        return new ParameterException(spec.commandLine(), message);
    }

    /** Returns the options that the command line gave to one of the command's picocli mixins, each as {@code NAME=VALUE}. */
    public final List<String> optionsOfMixin(String field) {
        return Objects.requireNonNull(spec.mixins().get(field)).options().stream()
                .flatMap(option ->
                        option.originalStringValues().stream().map(value -> option.longestName() + "=" + value))
                .toList();
    }

    public final PrintWriter err() {
        return spec.commandLine().getErr();
    }

    private void noticeRetry(String failure) {
        long last = lastNoticeNanos.get();
        long now = System.nanoTime();
        if (now - last >= RETRY_NOTICE_NANOS && lastNoticeNanos.compareAndSet(last, now)) {
            err().println("Trying again after " + failure);
        }
    }
}
