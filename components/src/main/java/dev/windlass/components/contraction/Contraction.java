package dev.windlass.components.contraction;

import dev.windlass.api.Dataflow;
import dev.windlass.api.Finish;
import dev.windlass.api.Job;
import dev.windlass.api.JobPlan;
import dev.windlass.api.LoopContext;
import dev.windlass.api.PublishedWindow;
import dev.windlass.api.Rows;
import dev.windlass.api.unstable.RowLimit;
import dev.windlass.components.contraction.caps.BindingRules;
import dev.windlass.components.contraction.export.GraphExport;
import dev.windlass.components.contraction.near.NeighbourQuery;
import dev.windlass.components.contraction.query.ForestReader;
import dev.windlass.components.contraction.query.LinkPages;
import dev.windlass.components.contraction.removal.Expiry;
import dev.windlass.components.contraction.removal.Retractions;
import dev.windlass.components.contraction.split.Effort;
import dev.windlass.components.contraction.split.ExpiryRoom;
import dev.windlass.components.contraction.split.Mending;
import dev.windlass.components.contraction.split.Setbacks;
import dev.windlass.components.contraction.store.Binding;
import dev.windlass.components.contraction.store.Corrections;
import dev.windlass.components.contraction.store.Forest;
import dev.windlass.components.contraction.store.Generation;
import dev.windlass.components.contraction.store.Joins;
import dev.windlass.components.contraction.store.LinkStore;
import dev.windlass.components.contraction.store.MainParts;
import dev.windlass.components.contraction.store.MergeLog;
import dev.windlass.components.contraction.store.OldHooks;
import dev.windlass.components.contraction.store.Returns;
import dev.windlass.components.contraction.store.SizeIndex;
import dev.windlass.components.contraction.tags.TagPass;
import dev.windlass.components.contraction.tags.TagPrefixes;
import dev.windlass.components.link.Link;
import dev.windlass.components.read.LinkReader;
import dev.windlass.components.read.RingReader;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps components as a forest of accounts, whose roots hold the size and the label. A window's cost follows its links,
 * and not the graph or the size of what it merges. Its memory grows with accounts. Distinct links are kept on disk.
 */
public final class Contraction implements Job {
    /** The parameter that says whether the job keeps every distinct link: {@code on}, which is the default, or {@code off}. */
    public static final String LINK_STORE = "link-store";

    private final Strategy strategy;

    public Contraction() {
        this(Strategy.DEFAULT);
    }

    private Contraction(Strategy strategy) {
        this.strategy = strategy;
    }

    /**
     * Returns the job with another limit on the edges that one partition solves alone. With a low limit, small tests run as large
     * passes do.
     */
    public static Contraction withRemainder(int edges) {
        return new Contraction(new Strategy(edges, true, Effort.DEFAULT));
    }

    /** Returns the job with other limits on the work for retractions. With low limits, small tests take the code paths of large graphs. */
    public Contraction with(Effort effort) {
        return new Contraction(new Strategy(strategy.remainderEdges(), strategy.sparesHubs(), effort));
    }

    /** Returns the job without its special handling of hubs, so that a benchmark can show what that gains. */
    public static Contraction withoutHubRemedy() {
        return new Contraction(new Strategy(Strategy.DEFAULT.remainderEdges(), false, Effort.DEFAULT));
    }

    public static RingReader reader(PublishedWindow window) {
        return new ForestReader(window);
    }

    public static boolean keepsLinks(JobPlan job) {
        return job.declarations().contains(LinkStore.LINKS);
    }

    /** Returns a reader of a window's links. The job must have a link store. */
    public static LinkReader linkReader(PublishedWindow window) {
        return new LinkPages(window);
    }

    @Override
    public void define(Dataflow flow) {
        flow.declare(Forest.ACCOUNTS, Forest.ARRIVALS, SizeIndex.SIZES, SizeIndex.ENTRIES);
        flow.declare(Joins.ARCHIVE, MergeLog.GROUPS, MergeLog.FORMER_RINGS, MainParts.TAKEOVERS);
        // One link can join any two components, so the accounts of all partitions together must fit the limit on one
        // component's size.
        flow.declare(new RowLimit(Forest.ACCOUNTS.name(), Forest.MAX_REFERENCE, Forest.MAX_NUMBER));
        Stream.of(MergeLog.GROUPS, SizeIndex.ENTRIES)
                .forEach(part -> flow.declare(new RowLimit(part.name(), Forest.MAX_REFERENCE)));
        flow.declare(OldHooks.ARCHIVE, Corrections.LINKS, Binding.RULES);
        flow.declare(Intake.LINKS, HalfLinks.CHANNEL, WaitingLinks.QUESTIONS, WaitingLinks.ANSWERS, Hooks.PROPOSALS);
        flow.declare(PointerJumping.QUESTIONS, PointerJumping.ANSWERS, Attachment.GROUPS);
        flow.declare(Remainder.TRACES, Solver.EDGES, Solver.HOOKS, Solver.REPORTS, Solver.SOLUTIONS);
        flow.declare(ContractionLoop.OPEN_EDGES, ContractionLoop.UNSETTLED, Horizon.LATEST_TIME);
        ContractionLoop.declareIn(flow);
        TagPass.declareIn(flow);
        Generation.declareIn(flow);
        ForestReader.declareQueries(flow);
        TagPrefixes prefixes = flow.parameter(TagPrefixes.PARAMETER, TagPrefixes::fromParameter)
                .orElse(TagPrefixes.NONE);
        boolean keepsLinks = flow.parameter(LINK_STORE, Contraction::isOn).orElse(true);
        Expiry expiry = Expiry.of(flow);
        if (!keepsLinks && !expiry.ages().isEmpty()) {
            throw new IllegalArgumentException("Links cannot expire with --link-store off");
        }
        BindingRules rules = BindingRules.of(flow);
        if (!keepsLinks && rules.hasCaps()) {
            throw new IllegalArgumentException("Neighbours cannot be counted for caps with --link-store off");
        }
        if (rules.hasCaps()) {
            Gate.declareIn(flow);
        }
        if (keepsLinks) {
            LinkKeeper.declareIn(flow);
            RetractingPass.declareIn(flow);
            flow.declare(Rejoining.LINKS, Finish.WAKE, Setbacks.COUNT);
            Retractions.declareIn(flow);
            ExpiryRoom.declareIn(flow);
            Mending.declareIn(flow);
            Invariants.declareIn(flow);
            Returns.declareIn(flow);
            LinkPages.declareQueries(flow);
            GraphExport.declareIn(flow);
            NeighbourQuery.declareIn(flow);
        }
        BiFunction<LoopContext, @Nullable Rows, ContractionLoop> loops = (context, copies) ->
                new ContractionLoop(context, strategy, keepsLinks, prefixes, expiry, rules, copies);
        flow.source(Link.FORMAT)
                .window()
                .iterateIncrementally(context -> keepsLinks
                        ? new ComponentsPass(context, strategy, !expiry.ages().isEmpty(), rules, loops)
                        : loops.apply(context, null));
    }

    private static boolean isOn(String setting) {
        if (!setting.equals("on") && !setting.equals("off")) {
            throw new IllegalArgumentException("it must be on or off");
        }
        return setting.equals("on");
    }
}
