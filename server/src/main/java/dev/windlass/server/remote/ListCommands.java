package dev.windlass.server.remote;

import dev.windlass.client.DenyList;
import dev.windlass.client.WatchFeed;
import dev.windlass.client.Watchlist;
import dev.windlass.client.WindlassClient;
import dev.windlass.server.CommandFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands for the deny-list and the watchlists. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ListCommands {
    private ListCommands() {}

    /** Prints a list, after making the change that its options ask for. */
    abstract static class Edit extends CsvCommand {
        @Option(names = "--add", paramLabel = "ID", arity = "1..*", description = "Accounts to add.")
        List<String> added = new ArrayList<>();

        @Option(names = "--remove", paramLabel = "ID", arity = "1..*", description = "Accounts to remove.")
        List<String> removed = new ArrayList<>();

        final int print(List<String> accounts) {
            row("account");
            accounts.forEach(this::row);
            flushRows();
            return 0;
        }
    }

    @Command(name = "deny-list", description = "Print or change the accounts whose links are refused.")
    public static final class Deny extends Edit {
        @Override
        int run(WindlassClient client) {
            DenyList list = client.denyList();
            if (!added.isEmpty() || !removed.isEmpty()) {
                err().println("Waiting until the change holds on every node");
            }
            if (!added.isEmpty()) {
                list.add(added);
            }
            return print(removed.isEmpty() ? list.accounts() : list.remove(removed));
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
        int run(WindlassClient client) {
            Watchlist list = client.watchlist(name);
            if (delete) {
                if (!added.isEmpty() || !removed.isEmpty() || owner != null) {
                    throw new CommandFailure("--delete does not go with --add, --remove or --owner");
                }
                list.delete();
                return 0;
            }
            if (!added.isEmpty()) {
                list.add(added);
            }
            if (owner != null) {
                list.handOver(owner);
            }
            return print(removed.isEmpty() ? list.accounts() : list.remove(removed));
        }
    }

    @Command(name = "watchlists", description = "Print the name and size of every watchlist.")
    public static final class All extends CsvCommand {
        @Override
        int run(WindlassClient client) {
            row("name", "size");
            client.watchlists().forEach(list -> row(list.name(), list.size()));
            flushRows();
            return 0;
        }
    }

    @Command(name = "watch", description = "Print a row whenever the ring of an account on a watchlist grows.")
    public static final class Watch extends CsvCommand {
        /** Nobody is at the terminal, so this waits out a restart of the whole cluster. */
        private static final Duration PATIENCE = Duration.ofHours(1);

        @Parameters(paramLabel = "NAME", description = "The watchlist.")
        private String name;

        @Option(
                names = "--from",
                paramLabel = "W",
                description = "The first window. Default: the next to be published.")
        private @Nullable Long from;

        @Override
        int run(WindlassClient client) {
            // A wrong URL or name fails here, soon. The status names the other nodes.
            err().println("Watching " + client.watchlist(name).accounts().size() + " accounts");
            try (WindlassClient patient = connect(PATIENCE)) {
                patient.status();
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
                                    "Windows %d to %d are no longer kept. Rings may have grown in them.%n",
                                    gap.from(), gap.to());
            }
            flushRows();
        }
    }
}
