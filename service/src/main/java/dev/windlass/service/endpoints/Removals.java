package dev.windlass.service.endpoints;

import dev.windlass.api.Rows;
import dev.windlass.components.contraction.Contraction;
import dev.windlass.components.contraction.removal.RetractedNames;
import dev.windlass.components.contraction.removal.Retraction;
import dev.windlass.components.contraction.removal.RetractionId;
import dev.windlass.components.contraction.removal.RetractionReader;
import dev.windlass.components.contraction.removal.Seen;
import dev.windlass.components.link.RowType;
import dev.windlass.engine.EngineException;
import dev.windlass.server.endpoints.Backend;
import dev.windlass.server.http.Call;
import dev.windlass.server.http.Reply;
import dev.windlass.text.CsvWriter;
import dev.windlass.text.Times;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Tells a sender what the retractions match. A verdict cannot: a link is accepted although a retraction will remove it, and its
 * key repeats that verdict for good. Expiries are left out, since a link that expires has counted for as long as it was to.
 */
record Removals(Backend backend, Components components) {
    private static final int PAGE = 500;

    void export(Call call, Reply reply) {
        long from = call.parameter("from", Times::parseMillisInQuery).orElse(0L);
        components.requireJob();
        CsvWriter csv = new CsvWriter(reply.stream("text/csv; charset=utf-8"));
        csv.row("retraction", "state", "by", "from", "to", "digest", "until");
        if (Contraction.keepsLinks(backend.plan())) {
            new Listing(backend, csv).writeFrom(backend.settings().windowOf(Math.max(0, from)));
        }
        csv.flush();
    }

    private static final class Listing {
        private final Backend backend;
        private final CsvWriter csv;

        /** The retractions of published windows, by their numbers. */
        private final NavigableMap<Long, Retraction> logged = new TreeMap<>();

        /** The published retractions for which the job's state has all the accounts and pairs that they name. */
        private final Set<RetractionId> written = new HashSet<>();

        /**
         * The retractions that release 0.5.0 logged. The state lacks what they name, so that is read from the input, for as long as
         * it is kept.
         */
        private final Map<RetractionId, Retraction> unwritten = new LinkedHashMap<>();

        /** The retraction whose rows of input are being read, or null if those rows are to be skipped. */
        private @Nullable Retraction current;

        Listing(Backend backend, CsvWriter csv) {
            this.backend = backend;
            this.csv = csv;
        }

        void writeFrom(long firstWindow) {
            long published = backend.engine().latestWindow().orElse(-1);
            if (published >= 0) {
                RetractionReader state = new RetractionReader(backend.engine().open(published));
                if (firstWindow <= published) {
                    collect(state, firstWindow);
                    writeFromState();
                }
                state.readRestored(backend.settings().window().toMillis(), this::write);
            }
            boolean isRead = unwritten.values().stream()
                    .mapToLong(each -> each.id().window())
                    .distinct()
                    .sorted()
                    .anyMatch(this::writeInputFrom);
            if (!isRead && !writeInputFrom(Math.max(firstWindow, published + 1))) {
                throw EngineException.overtakenRead();
            }
            for (Retraction each : unwritten.values()) {
                writeRange(each);
                write(each, "unknown", 0, Long.MAX_VALUE, null);
            }
        }

        private void collect(RetractionReader state, long firstWindow) {
            List<Retraction> page = state.through(Long.MAX_VALUE, PAGE);
            while (page.stream().anyMatch(each -> each.id().window() >= firstWindow)) {
                page.stream()
                        .filter(each -> each.id().window() >= firstWindow
                                && !each.summary().isExpiry())
                        .forEach(each -> logged.put(each.number(), each));
                long next = page.getLast().number() - 1;
                page = next > 0 ? state.through(next, PAGE) : List.of();
            }
        }

        private void writeFromState() {
            if (logged.isEmpty()) {
                return;
            }
            RetractionReader.readNames(
                    () -> backend.engine().open(backend.latestWindow()),
                    logged.firstKey(),
                    logged.lastKey(),
                    (name, number) -> {
                        Retraction owner = logged.get(number);
                        if (owner != null) {
                            written.add(owner.id());
                            writeName(owner, name);
                        }
                    });
            for (Retraction each : logged.values()) {
                if (hasNames(each) && !written.contains(each.id())) {
                    unwritten.put(each.id(), each);
                } else {
                    written.add(each.id());
                    writeRange(each);
                }
            }
        }

        /** Returns false if that window's input has expired. */
        private boolean writeInputFrom(long window) {
            try {
                backend.engine().readOrdered(window, this::write);
                return true;
            } catch (EngineException e) {
                if (e.reason() != EngineException.Reason.NO_LONGER_KEPT) {
                    throw e;
                }
                return false;
            }
        }

        private void write(Rows input) {
            Iterator<Retraction> starting = Retraction.waitingIn(
                            input, backend.settings().window().toMillis())
                    .iterator();
            for (int row = 0; row < input.size(); row++) {
                switch (RowType.of(input, row)) {
                    case RETRACTION -> {
                        Retraction next = starting.next();
                        current = written.contains(next.id())
                                ? null
                                : Objects.requireNonNullElse(unwritten.remove(next.id()), next);
                        if (current != null) {
                            writeRange(current);
                        }
                    }
                    case RETRACTED_ACCOUNT, RETRACTED_PAIR, RETRACTED_LINK -> {
                        if (current != null) {
                            writeName(current, RetractedNames.in(input, row));
                        }
                    }
                    case LINK,
                            TAG_ADDED,
                            TAG_REMOVED,
                            ACCOUNT,
                            FULL_ACCOUNT,
                            EXPIRY_HELD,
                            ONCE_RETRACTED,
                            TAG_STAMP -> {}
                }
            }
        }

        private void writeName(Retraction retraction, RetractedNames.Name name) {
            write(retraction, name.isAccount() ? "account" : "pair", 0, Long.MAX_VALUE, name.digest());
        }

        private void writeRange(Retraction retraction) {
            Seen seen = retraction.summary().seen();
            if (seen != null) {
                Long kind = seen.others()
                        ? null
                        : RetractedNames.ofKind(seen.kinds().getFirst());
                write(retraction, "seen", seen.from(), seen.to(), kind);
            }
        }

        private void write(Retraction retraction, String by, long from, long to, @Nullable Long digest) {
            if (retraction.stage() != Retraction.Stage.FAILED) {
                long until = backend.settings().startOf(retraction.id().window() + 1);
                csv.row(
                        retraction.id().toString(),
                        retraction.stage() == Retraction.Stage.APPLIED ? "applied" : "pending",
                        by,
                        Long.toString(from),
                        Long.toString(Math.min(to, until)),
                        Objects.toString(digest, ""),
                        Long.toString(until));
            }
        }

        private static boolean hasNames(Retraction retraction) {
            return retraction.summary().accounts() + retraction.summary().links() > 0;
        }
    }
}
