package dev.windlass.engine.worker;

import dev.windlass.engine.protocol.Progress;
import dev.windlass.engine.protocol.Report;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs, at the level debug, when this node hears that a window is closed, has logged all input for it, and hears that it is published.
 * {@code windlass bench timeline} reads these lines.
 */
final class WindowTrace {
    private static final Logger LOG = LoggerFactory.getLogger(WindowTrace.class);

    private final Map<String, Long> lastWindowByState = new HashMap<>();

    void noteHeard(Progress progress) {
        note("closed", progress.firstOpen() - 1);
        note("published", progress.published());
    }

    void noteReported(Report.Input input) {
        note("sealed", input.sealedBelow() - 1);
    }

    private void note(String state, long window) {
        if (LOG.isDebugEnabled() && !Long.valueOf(window).equals(lastWindowByState.put(state, window))) {
            LOG.debug("Windows up to {} are {}", window, state);
        }
    }
}
