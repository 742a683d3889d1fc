package dev.windlass.cli.remote.reads;

import dev.windlass.client.FoundLink;
import dev.windlass.client.Link;
import dev.windlass.client.Near;
import dev.windlass.client.Search;
import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindowReader;
import dev.windlass.text.CommandFailure;
import dev.windlass.text.Excerpts;
import dev.windlass.text.KindLists;
import dev.windlass.text.Times;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@linkplain ReadCommands reads} that follow links from an account. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class SearchCommands {
    private SearchCommands() {}

    /** The options that say which links a search follows. */
    static final class Followed {
        @Option(
                names = "--kind",
                paramLabel = "KIND",
                description =
                        "Follow only links of these kinds, as in card,device. An empty one stands for links without a kind.")
        private List<String> kinds = new ArrayList<>();

        @Option(
                names = "--max-degree",
                paramLabel = "N",
                description = "Do not go through an account with more neighbours. Default: 1000.")
        private @Nullable Integer maxDegree;

        boolean areGiven() {
            return !kinds.isEmpty() || maxDegree != null;
        }

        Search search() {
            return Search.DEFAULT
                    .withKinds(CommandFailure.onBadInput(() -> KindLists.parse("--kind", kinds)))
                    .withMaxDegree(Objects.requireNonNullElse(maxDegree, Search.DEFAULT.maxDegree()));
        }
    }

    /**
     * A command whose output rows get a last column that says whether each link binds (joins rings), if the cluster has links that
     * may not.
     */
    abstract static class Searching extends ReadCommands.Read {
        private boolean mayNotBind;

        @Override
        void checkArguments(WindlassClient client, WindowReader window) {
            mayNotBind = !client.recentStatus().allLinksBind();
        }

        final void rowWithBinds(@Nullable Object... values) {
            row(ReadCommands.withLastIf(mayNotBind, values));
        }
    }

    @Command(name = "near", description = "Print the accounts within some links of one, the nearest first.")
    public static final class Nearby extends Searching {
        @Parameters(paramLabel = "ID", description = "An account.")
        private String id;

        @Option(names = "--hops", paramLabel = "N", description = "How many links to go. Default: ${DEFAULT-VALUE}.")
        private int hops = Search.DEFAULT.hops();

        @Mixin
        private Followed followed;

        @Option(names = "--limit", paramLabel = "N", description = "The most accounts. Default: ${DEFAULT-VALUE}.")
        private int limit = Search.DEFAULT.limit();

        @Override
        void print(WindowReader window) {
            Near near = window.near(id, followed.search().withHops(hops).withLimit(limit));
            if (!near.complete()) {
                err().println(
                                "More accounts are in reach: raise --limit, or narrow the search with --kind or --max-degree");
            }
            rowWithBinds("account", "hops", "busy", "tags", "via", "time", "kind", "binds");
            for (Near.Account each : near.accounts()) {
                FoundLink via = each.via();
                rowWithBinds(
                        each.account(),
                        each.hops(),
                        each.busy(),
                        String.join(" ", each.tags()),
                        via == null ? null : otherEnd(via, each.account()),
                        via == null ? null : Times.spell(via.time()),
                        via == null ? null : via.kind(),
                        via == null ? null : via.binds());
            }
        }

        private static String otherEnd(FoundLink link, String account) {
            return link.src().equals(account) ? link.dst() : link.src();
        }
    }

    @Command(name = "path", description = "Print links that lead from one account to another, or fail if none do.")
    public static final class Path extends Searching {
        @Parameters(index = "0", paramLabel = "FROM", description = "An account.")
        private String from;

        @Parameters(index = "1", paramLabel = "TO", description = "Another.")
        private String to;

        @Option(
                names = "--shortest",
                description =
                        "Print the fewest links, whether they bind or not, in place of those that joined the two.")
        private boolean shortest;

        @Mixin
        private Followed followed;

        @Override
        void print(WindowReader window) {
            if (shortest) {
                List<FoundLink> links = fewest(window);
                rowWithBinds("src", "dst", "time", "kind", "binds");
                links.forEach(link ->
                        rowWithBinds(link.src(), link.dst(), Times.spell(link.time()), link.kind(), link.binds()));
                return;
            }
            if (followed.areGiven()) {
                throw new CommandFailure("--kind and --max-degree need --shortest");
            }
            List<Link> links = thoseThatJoined(window);
            row("src", "dst", "time", "kind");
            links.forEach(link -> row(link.src(), link.dst(), Times.spell(link.time()), link.kind()));
        }

        private List<Link> thoseThatJoined(WindowReader window) {
            WindowReader.Path path = window.path(from, to);
            requireSeen(path.unseen());
            if (!path.connected()) {
                throw new CommandFailure(pair() + " are not connected");
            }
            List<Link> links = path.links();
            if (links == null) {
                throw new CommandFailure(pair() + " are connected, but by a path too long to list");
            }
            warnUnlessEarliest(path.earliest());
            return links;
        }

        private List<FoundLink> fewest(WindowReader window) {
            Search search = followed.search();
            WindowReader.ShortestPath path = window.shortestPath(from, to, search);
            requireSeen(path.unseen());
            List<FoundLink> links = path.links();
            if (links == null) {
                throw new CommandFailure("The search gave up, since too much is in reach of " + pair()
                        + ". Narrow it with --kind or --max-degree");
            }
            if (!Objects.equals(path.connected(), true)) {
                throw new CommandFailure(
                        pair() + " are not connected" + (search.kinds().isEmpty() ? "" : " by those kinds")
                                + " through accounts of up to " + search.maxDegree() + " neighbours");
            }
            return links;
        }

        private void requireSeen(List<String> unseen) {
            if (!unseen.isEmpty()) {
                throw new CommandFailure(pair() + " are not connected: this window has no account "
                        + unseen.stream().map(Excerpts::quote).collect(Collectors.joining(" or ")));
            }
        }

        private String pair() {
            return Excerpts.quote(from) + " and " + Excerpts.quote(to);
        }
    }
}
