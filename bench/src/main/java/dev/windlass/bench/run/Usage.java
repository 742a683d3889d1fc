package dev.windlass.bench.run;

import java.time.Duration;

/** Processor time, in seconds, of the nodes on this machine and of this client. */
record Usage(double nodesSeconds, double clientSeconds) {
    static Usage soFar(Target target) {
        return new Usage(seconds(target.cpuTime()), seconds(Target.cpuTime(ProcessHandle.current())));
    }

    Usage minus(Usage earlier) {
        return new Usage(nodesSeconds - earlier.nodesSeconds, clientSeconds - earlier.clientSeconds);
    }

    private static double seconds(Duration duration) {
        return duration.toNanos() / 1e9;
    }
}
