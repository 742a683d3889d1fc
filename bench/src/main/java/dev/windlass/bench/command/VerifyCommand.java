package dev.windlass.bench.command;

import dev.windlass.bench.check.Audit;
import dev.windlass.bench.check.Claim;
import dev.windlass.bench.check.Digest;
import dev.windlass.bench.run.Run;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code windlass bench verify}. */
@Command(name = "verify", description = "Checks every window of a finished run, and sends nothing.")
public final class VerifyCommand extends ClusterCommand {
    @Option(names = "--start", paramLabel = "MS", description = "When the run on the wall clock started.")
    long startMs;

    @Parameters(paramLabel = "WINDOW:ROWS:CHECKSUM", description = "What all the shares of an 'export' printed.")
    String[] shares = {};

    @Override
    void execute(LongFunction<Run> runs) throws InterruptedException {
        Run run = runs.apply(startMs);
        Map<Long, Digest> digests = new HashMap<>();
        for (String share : shares) {
            String[] fields = share.split(":", -1);
            TrafficOptions.require(fields.length == 3, "not WINDOW:ROWS:CHECKSUM: " + share);
            digests.merge(
                    Long.parseLong(fields[0]),
                    new Digest(Long.parseLong(fields[1]), Long.parseLong(fields[2])),
                    Digest::plus);
        }
        Audit audit = new Audit(run.plan());
        digests.forEach((window, digest) -> audit.add(new Claim.Labels("shared export", window, digest)));
        run.out().println(run.check(audit));
    }
}
