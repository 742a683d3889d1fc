package dev.windlass.cli.remote.changes;

import dev.windlass.cli.remote.CsvCommand;
import dev.windlass.cli.remote.DashedIdOption;
import dev.windlass.cli.remote.IdArguments;
import dev.windlass.cli.remote.WindowChoice;
import dev.windlass.client.Preview;
import dev.windlass.client.Removal;
import dev.windlass.client.Retraction;
import dev.windlass.client.Retractions;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import dev.windlass.client.WindowReader;
import dev.windlass.text.CommandFailure;
import dev.windlass.text.KindLists;
import dev.windlass.text.Times;
import java.net.HttpURLConnection;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that take links back, and show how far that has come. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class RetractCommands {
    private static final int PAGE = 1_000;
    private static final Set<Integer> REFUSALS = Set.of(400, 409, 413, 422, 501);

    private RetractCommands() {}

    static long timeOf(String option, String text) {
        try {
            return Times.parseMillis(text);
        } catch (IllegalArgumentException e) {
            throw new CommandFailure(option + ": " + e.getMessage(), e);
        }
    }

    abstract static class Printing extends CsvCommand {
        @Option(names = "--wait", description = "Wait until it is applied.")
        boolean waits;

        final int print(WindlassClient client, Retraction retraction) throws InterruptedException {
            Retraction shown = retraction;
            if (waits && retraction.isPending()) {
                err().println("Waiting for " + retraction.id() + ", which takes effect in a window after "
                        + Instant.ofEpochMilli(retraction.until()));
                try {
                    shown = client.retractions().await(retraction.id());
                } catch (WindlassException e) {
                    throw new CommandFailure(
                            retraction.id() + " is made and goes on, but cannot be waited for: " + e.getMessage(), e);
                }
            }
            Optional.ofNullable(shown.blockedBy()).ifPresent(err()::println);
            header();
            print(shown);
            flushRows();
            return shown.state().equals("failed") ? 1 : 0;
        }

        final void print(Retraction each) {
            Retraction.Seen seen = each.seen();
            row(
                    each.id(),
                    each.state(),
                    each.stage(),
                    each.until(),
                    each.window(),
                    each.namedAccounts(),
                    each.namedLinks(),
                    seen == null ? null : seen.from(),
                    seen == null ? null : seen.to(),
                    each.kind(),
                    each.expiry(),
                    each.reason());
        }

        final void header() {
            row(
                    "id",
                    "state",
                    "stage",
                    "until",
                    "window",
                    "accounts",
                    "links",
                    "from",
                    "to",
                    "kind",
                    "expiry",
                    "reason");
        }
    }

    @Command(
            name = "retract",
            description = "Take back the links of accounts, of pairs or of a range of time, for good.")
    public static final class Retract extends Printing {
        @Option(
                names = "--account",
                paramLabel = "ID",
                arity = "1..*",
                preprocessor = DashedIdOption.class,
                converter = DashedIdOption.class,
                description = "Every link that names one of these.")
        private List<String> accounts = new ArrayList<>();

        @Option(
                names = "--link",
                paramLabel = "ID",
                arity = "2",
                preprocessor = DashedIdOption.class,
                converter = DashedIdOption.class,
                description = "The links between two accounts. May be repeated.")
        private List<String> ends = new ArrayList<>();

        @Option(
                names = "--seen-to",
                paramLabel = "TIME",
                description = "Every link that was seen only before this time.")
        private @Nullable String to;

        @Option(names = "--seen-from", paramLabel = "TIME", description = "With --seen-to: and only from this time on.")
        private @Nullable String from;

        @Option(names = "--kind", paramLabel = "KIND", description = "Limits --link and --seen-to to one kind.")
        private @Nullable String kind;

        /**
         * Keeps later links from bringing the accounts back. It is off because a retraction is about the past, and an
         * account may be sound from now on. Turn it on for a placeholder or a hub that senders still use. See
         * journal/bugs/client/refused-retraction-left-accounts-denied.md.
         */
        @Option(names = "--deny", description = "First put the accounts on the deny-list, so that they stay away.")
        private boolean denies;

        @Option(
                names = "--until",
                paramLabel = "TIME",
                description = "In a replay: the 'until' that this retraction had in the first cluster.")
        private @Nullable String until;

        @Option(names = "--reason", paramLabel = "TEXT", description = "Why. The cluster keeps it for good.")
        private String reason = "";

        @Option(
                names = "--key",
                paramLabel = "KEY",
                description = "An idempotency key, which makes it safe to run this again.")
        private @Nullable String key;

        @Option(
                names = "--dry-run",
                description = "Change nothing, and print the rings that the latest window would be left with.")
        private boolean isDryRun;

        @Mixin
        private IdArguments ids;

        @Override
        protected int run(WindlassClient client) throws InterruptedException {
            Removal removal = removal().because(reason);
            ids.requireUndamaged(accounts, client);
            ids.requireUndamaged(ends, client);
            if (isDryRun) {
                return preview(client, removal);
            }
            if (until != null) {
                removal = removal.until(timeOf("--until", until));
            }
            if (key != null && !key.matches("[ -~]+")) {
                throw new CommandFailure("--key takes printable ASCII characters");
            }
            String ownKey = key == null ? UUID.randomUUID().toString() : key;
            return print(
                    client,
                    denies
                            ? denyAndSubmit(client, removal, ownKey)
                            : client.retractions().submit(removal, ownKey));
        }

        /** Carries out {@code --dry-run}. Options such as {@code --deny} are ignored, so that the same command can then be run for real. */
        private int preview(WindlassClient client, Removal removal) {
            if (to != null) {
                throw new CommandFailure("--dry-run goes only with --account and --link");
            }
            WindowReader window = client.latest();
            Preview preview = window.preview(removal);
            err().println("Nothing is changed. In window " + window.summary().window() + ", it would remove "
                    + Objects.toString(preview.links(), "over 100000") + " of the distinct links");
            if (!preview.complete()) {
                err().println("Their rings have " + preview.rest()
                        + " further accounts, which may or may not stay together");
            }
            row("label", "size");
            preview.pieces().forEach(piece -> row(piece.label(), piece.size()));
            flushRows();
            return 0;
        }

        private Retraction denyAndSubmit(WindlassClient client, Removal removal, String ownKey) {
            Set<String> newlyDenied = new LinkedHashSet<>(accounts);
            denied(client).forEach(newlyDenied::remove);
            if (key != null && client.retractions().madeUnder(key).isPresent()) {
                return repeat(client, removal, key, newlyDenied);
            }
            if (until == null) {
                client.denyList().add(accounts);
            } else {
                // The retraction removes the earlier links.
                client.denyList().addFrom(timeOf("--until", until), accounts, List.of());
            }
            err().println("The accounts are on the deny-list");
            try {
                return client.retractions().submit(removal, ownKey);
            } catch (WindlassException e) {
                // Undo the denials only if the retraction was surely refused, and no other command has made one under
                // this key, which may have denied the same accounts.
                if (!REFUSALS.contains(e.status())
                        || client.retractions().madeUnder(ownKey).isPresent()) {
                    throw new CommandFailure(e.getMessage() + ". The accounts stay on the deny-list", e);
                }
                if (!newlyDenied.isEmpty()) {
                    client.denyList().remove(newlyDenied);
                }
                throw new CommandFailure(e.getMessage() + ". Nothing is retracted, and the deny-list is as before", e);
            }
        }

        /**
         * Handles a key that has been used: shows its retraction, and denies nothing again. Somebody may have allowed an account
         * since the first run, and that must stand.
         */
        private Retraction repeat(WindlassClient client, Removal removal, String usedKey, Set<String> allowed) {
            Retraction first = client.retractions().submit(removal, usedKey);
            err().println("This key had made its retraction already, so nothing was denied or removed this time");
            if (!allowed.isEmpty()) {
                err().println("Not on the deny-list now: " + String.join(", ", allowed)
                        + ". To deny an account, use deny-list --add");
            }
            return first;
        }

        private static List<String> denied(WindlassClient client) {
            try {
                return client.denyList().accounts();
            } catch (WindlassException e) {
                if (e.status() != HttpURLConnection.HTTP_FORBIDDEN) {
                    throw e;
                }
                // A token that may change the list but not read it still gets the whole list in reply to an empty
                // change.
                return client.denyList().add(List.of());
            }
        }

        /**
         * Checks a time and returns its form for the request. A date is sent as a date, since the cluster questions only the unit of
         * plain numbers.
         */
        private static String checkedTime(String text) {
            long millis = WindowChoice.millisOf(text);
            return text.contains(":") ? text : Long.toString(millis);
        }

        /**
         * Builds the removal, and refuses mixed options: the cluster would remove what any option matches, where a person is likely
         * to mean what all of them match.
         */
        private Removal removal() {
            if ((accounts.isEmpty() && ends.isEmpty()) == (to == null) || (from != null && to == null)) {
                throw new CommandFailure("Give --account or --link, or else --seen-to, with or without --seen-from");
            }
            if (kind != null && !accounts.isEmpty()) {
                throw new CommandFailure("--kind does not go with --account, which removes links of every kind");
            }
            if (denies && accounts.isEmpty()) {
                throw new CommandFailure("--deny needs --account");
            }
            if (to != null) {
                Removal seen = Removal.ofSeen(from == null ? "0" : checkedTime(from), checkedTime(to));
                return kind == null ? seen : seen.withKind(only(kind));
            }
            return Removal.ofAccounts(accounts)
                    .andLinks(IntStream.range(0, ends.size() / 2)
                            .mapToObj(pair -> new Removal.Pair(
                                    ends.get(2 * pair), ends.get(2 * pair + 1), kind == null ? null : only(kind)))
                            .toList());
        }

        private static String only(String kind) {
            return CommandFailure.onBadInput(() -> KindLists.parseOne("--kind", kind));
        }
    }

    @Command(name = "retractions", description = "Print the retractions, the latest first, or one of them.")
    public static final class Show extends Printing {
        @Parameters(paramLabel = "ID", arity = "0..1", description = "A retraction's id.")
        private @Nullable String id;

        @Option(names = "--limit", paramLabel = "N", description = "How many to print. Default: 100.")
        private int limit = 100;

        @Override
        protected int run(WindlassClient client) throws InterruptedException {
            if (id != null) {
                refuse("a retraction's id", "--limit");
                return print(client, client.retractions().get(id));
            }
            if (waits || limit < 1) {
                throw new CommandFailure(waits ? "--wait needs a retraction's id" : "--limit must be at least 1");
            }
            Retractions.Page page = client.retractions().list(Math.min(limit, PAGE), null);
            header();
            page.retractions().forEach(this::print);
            for (int left = limit - PAGE; left > 0 && page.next() != null; left -= PAGE) {
                page = client.retractions().list(Math.min(left, PAGE), page.next());
                page.retractions().forEach(this::print);
            }
            flushRows();
            return 0;
        }
    }
}
