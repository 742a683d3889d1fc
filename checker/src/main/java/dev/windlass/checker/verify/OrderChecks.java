package dev.windlass.checker.verify;

import dev.windlass.checker.history.Call;
import dev.windlass.checker.history.Event;
import dev.windlass.checker.history.History;
import dev.windlass.checker.history.ReadKind;
import dev.windlass.checker.history.Result;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Checks which window each read and status named, and each refusal, against what had been shown before it started. */
record OrderChecks(Timeline timeline, Violations violations) {
    private static final int KEPT_WINDOWS = 1440;

    /** A window counts as overdue this long after it was due. */
    private static final long OVERDUE_US = 5_000_000;

    /** Returns how many statuses were taken while a window was overdue. */
    long check(History history) {
        history.all(Event.Read.class).forEach(this::checkRead);
        long overdue = 0;
        for (Event.Status status : history.all(Event.Status.class)) {
            // A node that is not ready is still there to say why, so it may only know an older window.
            if (status.ready()) {
                checkLatest("status", status.call(), status.published());
            }
            if (isOverdue(status)) {
                overdue++;
                if (status.blocker().isBlank()) {
                    violations.add(Promise.STATUS, "the next window is overdue and nothing is named: " + status);
                }
            }
        }
        return overdue;
    }

    private void checkRead(Event.Read read) {
        Long asked = read.asked();
        Long named = read.named();
        Call call = read.call();
        if (named != null && named > timeline.possiblyClosed(call.endUs())) {
            violations.add(Promise.WINDOW_ORDER, "a window that had not closed was shown: " + describe(read));
        }
        if (asked == null) {
            checkLatest(read.kind().toString(), call, named);
        } else if (named != null) {
            if (!named.equals(asked)) {
                Promise promise = read.kind() == ReadKind.EVENTS ? Promise.WINDOW_ORDER : Promise.ONE_WINDOW;
                violations.add(promise, "another window than asked for: " + describe(read));
            }
        } else if (read.result() instanceof Result.Gone) {
            // Up to a few more windows may have been published than anybody has been shown.
            if (timeline.shown().before(call.endUs() + OVERDUE_US) - asked < KEPT_WINDOWS) {
                violations.add(Promise.RETENTION, "410 for a window that is still to be kept: " + describe(read));
            }
        } else if (asked <= timeline.shown().before(call.startUs())) {
            violations.add(Promise.WINDOW_ORDER, "404 after it, or a later one, was shown: " + describe(read));
        }
    }

    private void checkLatest(String what, Call call, @Nullable Long latest) {
        long shown = timeline.shown().before(call.startUs());
        if (shown > (latest == null ? Frontier.NONE : latest)) {
            violations.add(
                    Promise.WINDOW_ORDER,
                    "%s took %s as the latest after %d was shown: %s".formatted(what, latest, shown, call));
        }
    }

    private boolean isOverdue(Event.Status status) {
        long published = Math.max(
                timeline.shown().before(status.call().endUs()),
                status.published() == null ? Frontier.NONE : status.published());
        OptionalLong dueUs = published == Frontier.NONE ? OptionalLong.empty() : timeline.knownDueUs(published + 1);
        return dueUs.isPresent() && status.call().startUs() > dueUs.getAsLong() + OVERDUE_US;
    }

    static String describe(Event.Read read) {
        return "%s of %s, naming %s, %s"
                .formatted(read.kind(), read.asked() == null ? "latest" : read.asked(), read.named(), read.call());
    }
}
