package dev.windlass.cli.remote.changes;

import dev.windlass.cli.remote.CsvCommand;
import dev.windlass.cli.remote.DashedIdOption;
import dev.windlass.client.DeniedLinks;
import dev.windlass.client.DenyList;
import dev.windlass.client.WatchFeed;
import dev.windlass.client.Watchlist;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import dev.windlass.text.CommandFailure;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands for the deny-list and the watchlists. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ListCommands {
    private ListCommands() {}

    /** Prints a list, after making the change that its options ask for. */
    abstract static class Edit extends CsvCommand {
        @Mixin
        AccountChanges changes;

        /** Prints the list. A token may be allowed to change it but not to read it, and the change must not look refused then. */
        final int printAfter(boolean changed, IntSupplier printing) {
            try {
                return printing.getAsInt();
            } catch (WindlassException e) {
                if (!changed) {
                    throw e;
                }
                if (e.status() != HttpURLConnection.HTTP_FORBIDDEN) {
                    throw new CommandFailure(
                            "the change is made, but the list cannot be printed: " + e.getMessage(), e);
                }
                err().println("The change is made. Printing the list needs the role read.");
                return 0;
            }
        }

        final int print(List<String> accounts) {
            row("account");
            accounts.forEach(this::row);
            flushRows();
            return 0;
        }
    }

    @Command(name = "deny-list", description = "Print or change the accounts and prefixes whose links are refused.")
    public static final class Deny extends Edit {
        @Option(
                names = "--add-prefix",
                paramLabel = "P",
                arity = "1..*",
                preprocessor = DashedIdOption.class,
                converter = DashedIdOption.class,
                description = "Deny every id that starts so.")
        private List<String> addedPrefixes = new ArrayList<>();

        @Option(
                names = "--remove-prefix",
                paramLabel = "P",
                arity = "1..*",
                preprocessor = DashedIdOption.class,
                converter = DashedIdOption.class,
                description = "Prefixes to remove.")
        private List<String> removedPrefixes = new ArrayList<>();

        @Option(
                names = "--from",
                paramLabel = "TIME",
                description = "In a replay: when the first cluster denied the added entries. Their earlier links pass.")
        private @Nullable String from;

        @Option(names = "--counts", description = "Print prefixes too, and how many links each entry has denied.")
        private boolean counts;

        @Override
        protected int run(WindlassClient client) {
            DenyList list = client.denyList();
            changes.ids.requireUndamaged(changes.added, client);
            changes.ids.requireUndamaged(changes.removed, client, list::accounts);
            changes.ids.requirePrefixes(addedPrefixes, List::of);
            changes.ids.requirePrefixes(removedPrefixes, list::prefixes);
            if (from == null) {
                change(changes.added, list::add);
                change(addedPrefixes, list::addPrefixes);
            } else {
                long time = RetractCommands.timeOf("--from", from);
                change(changes.added, accounts -> list.addFrom(time, accounts, List.of()));
                change(addedPrefixes, prefixes -> list.addFrom(time, List.of(), prefixes));
            }
            change(changes.removed, list::remove);
            change(removedPrefixes, list::removePrefixes);
            boolean changed = Stream.of(changes.added, addedPrefixes, changes.removed, removedPrefixes)
                    .anyMatch(some -> !some.isEmpty());
            return printAfter(changed, () -> print(list));
        }

        private int print(DenyList list) {
            List<String> prefixes = list.prefixes();
            if (counts || !addedPrefixes.isEmpty() || !removedPrefixes.isEmpty()) {
                return printWithCounts(list, prefixes);
            }
            if (!prefixes.isEmpty()) {
                err().println("The list also has prefixes. Add --counts to print them.");
            }
            return print(list.accounts());
        }

        private void change(List<String> entries, Consumer<List<String>> call) {
            if (!entries.isEmpty()) {
                err().println("Waiting until the change holds on every node");
                call.accept(entries);
            }
        }

        private int printWithCounts(DenyList list, List<String> prefixes) {
            Map<DeniedLinks, Long> links = new HashMap<>();
            list.denied()
                    .forEach(entry -> links.put(new DeniedLinks(entry.account(), entry.prefix(), 0), entry.links()));
            row("account", "prefix", "denied_links");
            Stream.concat(
                            list.accounts().stream().map(account -> new DeniedLinks(account, null, 0)),
                            prefixes.stream().map(prefix -> new DeniedLinks(null, prefix, 0)))
                    .forEach(entry -> row(entry.account(), entry.prefix(), links.getOrDefault(entry, 0L)));
            flushRows();
            return 0;
        }
    }

    @Command(name = "watchlist", description = "Print, create, change or delete a watchlist.")
    public static final class One extends Edit {
        @Parameters(paramLabel = "NAME", description = "The list: 1 to 64 letters, digits, - and _.")
        private String name;

        @Option(names = "--delete", description = "Delete the list.")
        private boolean delete;

        @Option(names = "--owner", paramLabel = "TOKEN", description = "Hand the list over to the token of this name.")
        private @Nullable String owner;

        @Override
        protected int run(WindlassClient client) {
            Watchlist list = client.watchlist(name);
            if (delete) {
                if (!changes.added.isEmpty() || !changes.removed.isEmpty() || owner != null) {
                    throw new CommandFailure("--delete does not go with --add, --remove or --owner");
                }
                list.delete();
                return 0;
            }
            changes.ids.requireAccounts(changes.added, client);
            changes.ids.requireUndamaged(changes.removed, client, list::accounts);
            if (!changes.added.isEmpty()) {
                list.add(changes.added);
            }
            if (owner != null) {
                list.handOver(owner);
            }
            return changes.removed.isEmpty()
                    ? printAfter(!changes.added.isEmpty() || owner != null, () -> print(list.accounts()))
                    : print(list.remove(changes.removed));
        }
    }

    @Command(name = "watchlists", description = "Print the name and size of every watchlist.")
    public static final class All extends CsvCommand {
        @Option(names = "--owners", description = "Add a column with the token that each list belongs to.")
        private boolean owners;

        @Override
        protected int run(WindlassClient client) {
            int columns = owners ? 3 : 2;
            row(Arrays.copyOf(new Object[] {"name", "size", "owner"}, columns));
            client.watchlists()
                    .forEach(list ->
                            row(Arrays.copyOf(new Object[] {list.name(), list.size(), list.owner()}, columns)));
            flushRows();
            return 0;
        }
    }

    @Command(name = "watch", description = "Print a row whenever the ring of an account on a watchlist grows.")
    public static final class Watch extends CsvCommand {
        /**
         * How long calls are retried while a watchlist is followed. Nobody is at the terminal, so it is long enough
         * for a restart of the whole cluster.
         */
        private static final Duration PATIENCE = Duration.ofHours(1);

        @Parameters(paramLabel = "NAME", description = "The watchlist.")
        private String name;

        @Option(
                names = "--from",
                paramLabel = "W",
                description = "The first window. Default: the next to be published.")
        private @Nullable Long from;

        @Override
        protected int run(WindlassClient client) {
            // Read the list with the impatient client first, so that a wrong URL or name fails soon. Fetching the
            // status then tells the patient client of the other nodes.
            err().println("Watching " + client.watchlist(name).accounts().size() + " accounts");
            try (WindlassClient patient = connect(PATIENCE)) {
                patient.recentStatus();
                try (WatchFeed feed = patient.watchlist(name).follow(from)) {
                    row("window", "account", "label", "size", "previous_label", "previous_size");
                    flushRows();
                    while (!System.out.checkError()) {
                        print(feed.next());
                    }
                }
            }
            return 0;
        }

        private void print(WatchFeed.Event event) {
            switch (event) {
                case WatchFeed.Changes(long window, List<WatchFeed.Change> changes) ->
                    changes.forEach(change -> row(
                            window,
                            change.account(),
                            change.label(),
                            change.size(),
                            change.previousLabel(),
                            change.previousSize()));
                case WatchFeed.Gap gap ->
                    err().printf(
                                    "Windows %d to %d are not reported: they are before --from, are no longer kept, or were made again after a restore. Rings may have changed in them.%n",
                                    gap.from(), gap.to());
            }
            flushRows();
        }
    }
}
