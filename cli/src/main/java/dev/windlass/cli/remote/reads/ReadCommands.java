package dev.windlass.cli.remote.reads;

import dev.windlass.cli.remote.CsvCommand;
import dev.windlass.cli.remote.IdArguments;
import dev.windlass.cli.remote.WindowChoice;
import dev.windlass.client.Link;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import dev.windlass.client.Window;
import dev.windlass.client.WindowReader;
import dev.windlass.files.export.LabelsFormat;
import dev.windlass.text.CommandFailure;
import dev.windlass.text.Excerpts;
import dev.windlass.text.Times;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command-line forms of the reads. Each reads one window, names it on standard error, and prints CSV. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ReadCommands {
    private ReadCommands() {}

    static List<String> tagsIn(WindowReader window) {
        try {
            return window.tags();
        } catch (WindlassException e) {
            // Treat this as no tags: the job that keeps only labels does not support them.
            if (e.status() != HttpURLConnection.HTTP_NOT_IMPLEMENTED) {
                throw e;
            }
            return List.of();
        }
    }

    /**
     * Returns the values, without the last unless {@code isShown}. That column means nothing on a cluster without caps or
     * {@code --bind-kinds}.
     */
    @SafeVarargs
    @SuppressWarnings("varargs")
    static <T> T[] withLastIf(boolean isShown, T... values) {
        return isShown ? values : Arrays.copyOf(values, values.length - 1);
    }

    abstract static class Read extends CsvCommand {
        @Mixin
        private WindowChoice choice;

        abstract void print(WindowReader window) throws IOException;

        void checkArguments(WindlassClient client, WindowReader window) {}

        @Override
        protected final int run(WindlassClient client) throws IOException {
            WindowReader window = choice.open(client);
            checkArguments(client, window);
            err().println("Window " + window.summary().window());
            print(window);
            flushRows();
            return 0;
        }

        /** Prints a header with a further column for each tag of the window, and returns those tags. */
        final List<String> headerWithTags(WindowReader window, String... names) {
            List<String> tags = tagsIn(window);
            headerWithTags(tags, names);
            return tags;
        }

        /** Warns about a tag that no account has. An empty answer is right for such a tag, but it would hide a mistyped name. */
        final void warnUnlessKnown(String tag, List<String> tags) {
            if (!tags.contains(tag)) {
                err().println("No account has the tag " + Excerpts.quote(tag) + " in this window. Its tags are "
                        + tags);
            }
        }

        final void warnUnlessEarliest(boolean earliest) {
            if (!earliest) {
                err().println(
                                "Some links were chosen after a retraction, or by a release before 0.3.0: other links may have joined sooner");
            }
        }
    }

    abstract static class Export extends Read {
        private final WindowReader.Export export;

        Export(WindowReader.Export export) {
            this.export = export;
        }

        InputStream open(WindowReader window) {
            return window.csv(export);
        }

        @Override
        void print(WindowReader window) throws IOException {
            try (InputStream rows = open(window)) {
                byte[] buffer = new byte[1 << 16];
                // Stops when the reader of a pipe has gone.
                for (int count; !System.out.checkError() && (count = rows.read(buffer)) >= 0; ) {
                    System.out.write(buffer, 0, count);
                }
            }
        }
    }

    @Command(name = "window", description = "Print a window's totals.")
    public static final class Summary extends Read {
        @Override
        void print(WindowReader window) {
            Window facts = window.summary();
            row("window", "start", "end", "links", "accounts", "components", "supersteps");
            row(
                    facts.window(),
                    facts.start(),
                    facts.end(),
                    facts.links(),
                    facts.accounts(),
                    facts.components(),
                    facts.supersteps());
        }
    }

    @Command(name = "account", description = "Print each account's label, size (0 if it is unseen) and counts of tags.")
    public static final class Account extends Read {
        @Parameters(paramLabel = "ID", arity = "1..*", description = "An account.")
        private List<String> ids;

        @Mixin
        private IdArguments named;

        private boolean hasCaps;

        @Override
        void checkArguments(WindlassClient client, WindowReader window) {
            named.requireUndamaged(ids, client, () -> IdArguments.seenIn(window, ids));
            hasCaps = !client.recentStatus().caps().isEmpty();
        }

        @Override
        void print(WindowReader window) {
            List<String> tags = headerWithTags(window, withLastIf(hasCaps, "account", "label", "size", "full"));
            for (WindowReader.Account each : window.lookup(ids)) {
                Object[] values = {each.account(), each.label(), each.size(), each.full()};
                rowWithTags(tags, each.tags(), withLastIf(hasCaps, values));
            }
        }
    }

    @Command(name = "members", description = "Print the members of an account's component.")
    public static final class Members extends Read {
        private static final int PAGE = 10_000;

        @Parameters(paramLabel = "ID", description = "Any member.")
        private String id;

        @Option(names = "--tag", paramLabel = "NAME", description = "Only the members that have this tag.")
        private @Nullable String tag;

        @Override
        void print(WindowReader window) {
            if (tag != null) {
                warnUnlessKnown(tag, tagsIn(window));
            }
            row("account", "label");
            String cursor = null;
            do {
                WindowReader.Members page =
                        tag == null ? window.members(id, PAGE, cursor) : window.membersWithTag(id, tag, PAGE, cursor);
                page.members().forEach(member -> row(member, page.label()));
                cursor = page.next();
            } while (cursor != null && !System.out.checkError());
        }
    }

    @Command(
            name = "history",
            description = "Print what merged into an account's component in its latest windows, each with a link.")
    public static final class History extends Read {
        @Parameters(paramLabel = "ID", description = "Any member.")
        private String id;

        @Option(names = "--limit", paramLabel = "N", description = "How many. Default: ${DEFAULT-VALUE}.")
        private int limit = 100;

        @Override
        void print(WindowReader window) {
            WindowReader.History history = window.history(id, limit);
            if (history.formedWindow() != null) {
                err().println("Its main part began in window " + history.formedWindow());
            }
            if (history.merges().stream().anyMatch(merge -> merge.size() == null)) {
                err().println("An empty size is not known: that part is too large to count again after a retraction");
            }
            if (history.more()) {
                err().println(
                                "There are more merges, in the last row's window or before: raise --limit, or name an earlier --window");
            }
            warnUnlessEarliest(history.earliest());
            row("window", "label", "size", "src", "dst", "time", "kind");
            for (WindowReader.Arrival merge : history.merges()) {
                Link link = merge.link();
                row(
                        merge.window(),
                        merge.label(),
                        merge.size(),
                        link.src(),
                        link.dst(),
                        Times.spell(link.time()),
                        link.kind());
            }
        }
    }

    @Command(name = "top", description = "Print the components that are largest, grew most or have a tag most often.")
    public static final class Top extends Read {
        @Option(names = "--by", paramLabel = "ORDER", description = "size (the default), growth or tag:NAME.")
        private String order = "size";

        @Option(names = "--limit", paramLabel = "N", description = "How many. Default: ${DEFAULT-VALUE}.")
        private int limit = 20;

        @Option(names = "--max-size", paramLabel = "N", description = "Leave out larger components.")
        private @Nullable Long maxSize;

        @Override
        void print(WindowReader window) {
            List<WindowReader.Component> first = first(window);
            List<String> tags = headerWithTags(window, "label", "size", "growth");
            if (order.startsWith(CsvCommand.BY_TAG)) {
                warnUnlessKnown(order.substring(CsvCommand.BY_TAG.length()), tags);
            }
            first.forEach(top -> rowWithTags(tags, top.tags(), top.label(), top.size(), top.growth()));
        }

        private List<WindowReader.Component> first(WindowReader window) {
            if (order.startsWith(CsvCommand.BY_TAG)) {
                return window.topByTag(order.substring(CsvCommand.BY_TAG.length()), limit, maxSize);
            }
            return switch (order.toLowerCase(Locale.ROOT)) {
                case "size" -> window.top(WindowReader.Order.SIZE, limit, maxSize);
                case "growth" -> window.top(WindowReader.Order.GROWTH, limit, maxSize);
                default ->
                    throw new CommandFailure("--by takes size, growth or tag:NAME, not " + Excerpts.quote(order));
            };
        }
    }

    @Command(name = "busiest", description = "Print the accounts that most of a window's links name.")
    public static final class Busiest extends Read {
        @Option(names = "--limit", paramLabel = "N", description = "How many. Default: ${DEFAULT-VALUE}.")
        private int limit = 20;

        @Override
        void print(WindowReader window) {
            row("account", "links");
            window.busiest(limit).forEach(busy -> row(busy.account(), busy.links()));
        }
    }

    @Command(name = "labels", description = "Print every account's label.")
    public static final class Labels extends Export {
        @Option(names = "--format", paramLabel = "F", description = "csv (the default) or parquet.")
        private LabelsFormat format = LabelsFormat.CSV;

        Labels() {
            super(WindowReader.Export.LABELS);
        }

        @Override
        InputStream open(WindowReader window) {
            return format == LabelsFormat.PARQUET ? window.labelsAsParquet() : super.open(window);
        }
    }

    @Command(name = "merges", description = "Print how the labels changed in a window.")
    public static final class Merges extends Export {
        /**
         * Lets a program follow the labels through a window with retractions. It is off because a program that applied only the
         * merges would get wrong labels without noticing. Turn it on if the program applies the splits afterwards. See
         * journal/decisions/testing/breaking-retraction.md.
         */
        @Option(
                names = "--splits-known",
                description = "Also print a window with retractions, whose splits you apply afterwards.")
        private boolean splitsKnown;

        Merges() {
            super(WindowReader.Export.MERGES);
        }

        @Override
        InputStream open(WindowReader window) {
            return splitsKnown ? window.csv(WindowReader.Export.MERGES_BEFORE_SPLITS) : super.open(window);
        }
    }

    @Command(
            name = "full-accounts",
            description = "Print the accounts that have passed their caps, and in which window.")
    public static final class FullAccounts extends Export {
        @Option(
                names = "--in-doubt",
                description = "Print instead those that may have been full in other windows before a restore.")
        private boolean inDoubt;

        FullAccounts() {
            super(WindowReader.Export.FULL_ACCOUNTS);
        }

        @Override
        InputStream open(WindowReader window) {
            return inDoubt ? window.csv(WindowReader.Export.DOUBTFUL_ACCOUNTS) : super.open(window);
        }
    }

    @Command(name = "splits", description = "Print the labels that a window's retractions changed beyond its merges.")
    public static final class Splits extends Export {
        Splits() {
            super(WindowReader.Export.SPLITS);
        }
    }

    @Command(
            name = "links",
            description = "Print an account's distinct links so far, or else a window's accepted links.")
    public static final class Links extends Export {
        private static final int PAGE = 10_000;

        @Parameters(paramLabel = "ID", arity = "0..1", description = "An account.")
        private @Nullable String id;

        @Option(names = "--kind", paramLabel = "KIND", description = "Only the account's links of this kind.")
        private @Nullable String kind;

        private boolean mayNotBind;

        Links() {
            super(WindowReader.Export.LINKS);
        }

        @Override
        void checkArguments(WindlassClient client, WindowReader window) {
            mayNotBind = id != null && !client.recentStatus().allLinksBind();
        }

        @Override
        void print(WindowReader window) throws IOException {
            if (id != null) {
                printOwn(window, id);
            } else if (kind != null) {
                throw new CommandFailure("--kind needs an account, as in 'windlass links ID --kind card'");
            } else {
                super.print(window);
            }
        }

        private void printOwn(WindowReader window, String account) {
            WindowReader.AccountLinks page = window.linksOf(account, kind, PAGE, null);
            if (!page.complete()) {
                err().println("This list lacks the links that the cluster took before it began to keep them");
            }
            if (kind != null && page.links().isEmpty() && page.next() == null) {
                err().println("This account has no link of the kind " + Excerpts.quote(kind));
            }
            row(withLastIf(mayNotBind, new Object[] {"src", "dst", "time", "kind", "last_time", "binds"}));
            while (true) {
                page.links()
                        .forEach(link -> row(withLastIf(mayNotBind, new Object[] {
                            link.src(),
                            link.dst(),
                            Times.spell(link.time()),
                            link.kind(),
                            link.lastTime() == null ? null : Times.spell(link.lastTime()),
                            link.binds()
                        })));
                if (page.next() == null || System.out.checkError()) {
                    return;
                }
                page = window.linksOf(account, kind, PAGE, page.next());
            }
        }
    }
}
