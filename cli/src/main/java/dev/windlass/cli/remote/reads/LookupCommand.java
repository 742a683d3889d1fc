package dev.windlass.cli.remote.reads;

import dev.windlass.cli.remote.RemoteCommand;
import dev.windlass.cli.remote.reads.FeatureTable.Answer;
import dev.windlass.client.PastLookup;
import dev.windlass.client.PastNear;
import dev.windlass.client.Search;
import dev.windlass.client.WindlassClient;
import dev.windlass.files.FileOptions;
import dev.windlass.files.LinkFile;
import dev.windlass.files.LookupFile;
import dev.windlass.files.LookupFile.Entry;
import dev.windlass.files.Tally;
import dev.windlass.files.export.LabelsFormat;
import dev.windlass.files.export.TableWriter;
import dev.windlass.text.CommandFailure;
import dev.windlass.text.KindLists;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.IModelTransformer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Prints a row of features for each row of a file, in the file's order. */
@Command(
        name = "lookup",
        description = "Print the label, size and tags that each account of a file had before its time.",
        modelTransformer = LookupCommand.WithoutOptionsOfLinks.class)
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class LookupCommand extends RemoteCommand {
    /** The heap that one id takes in its entry, its query and its answer, with room to spare. */
    private static final int HEAP_BYTES_PER_ID = 2_000;

    /** The heap for one count of a tag in an answer. A search has one such count for each distance. */
    private static final int HEAP_BYTES_PER_COLUMN = 50;

    /** The most ids in a block of rows. Larger blocks only make the heap grow, which costs more than it saves. */
    private static final int MOST_BLOCK_IDS = 1 << 17;

    /** The ids in one call. A node looks them all up with the same messages. */
    private static final int CALL_IDS = 4_096;

    private static final int CALL_IDS_WITH_SEARCH = 1_024;
    private static final int CALLS_AT_ONCE = 12;

    /** How long to retry a call. A large file takes minutes, and one failure of a node must not waste them. */
    private static final Duration PATIENCE = Duration.ofMinutes(10);

    @Parameters(paramLabel = "FILE", description = LinkFile.DESCRIPTION)
    private String file;

    @Option(
            names = "--account",
            paramLabel = "C",
            description = "The column of the account: a name, or a number from 1. Repeat it for several in each row.")
    private List<String> columns = new ArrayList<>();

    @Option(names = "--prefix", paramLabel = "P", description = "Put before each id that has no --id-prefix.")
    private String prefix = "";

    @Option(names = "--format", paramLabel = "F", description = "Of the output: csv (the default) or parquet.")
    private LabelsFormat format = LabelsFormat.CSV;

    @Option(
            names = "--hops",
            paramLabel = "N",
            description = "Also count the accounts and tags within this many links of each account.")
    private @Nullable Integer hops;

    @Option(
            names = "--follow-kind",
            paramLabel = "KIND",
            description =
                    "With --hops, follow only links of these kinds, as in card,device. An empty one stands for links without a kind.")
    private List<String> kinds = new ArrayList<>();

    @Option(
            names = "--max-degree",
            paramLabel = "N",
            description = "With --hops, do not go through an account with more neighbours. Default: 1000.")
    private @Nullable Integer maxDegree;

    @Option(
            names = "--limit",
            paramLabel = "N",
            description = "With --hops, the most accounts in one search. Default: 1000.")
    private @Nullable Integer limit;

    @Mixin
    private FileOptions options;

    static final class WithoutOptionsOfLinks implements IModelTransformer {
        @Override
        public CommandSpec transform(CommandSpec command) {
            Stream.of("--src", "--dst", "--link", "--kind", "--weight", "--op", "--src-prefix", "--dst-prefix")
                    .map(command::findOption)
                    .forEach(command::remove);
            return command;
        }
    }

    @Override
    protected int run(WindlassClient impatient) {
        if (Set.copyOf(columns).size() < columns.size()) {
            throw new CommandFailure("--account names a column twice");
        }
        Search search = search();
        if (search != null) {
            // Make a trial search, so that the cluster reports a limit that is out of range now, and not after the
            // whole file has been read.
            var _ = impatient.nearEach(List.of(new PastLookup.Query(LookupBlock.ANY_ACCOUNT, 0)), search);
        }
        Tally tally = new Tally(err());
        FeatureTable table = new FeatureTable(columns, ReadCommands.tagsIn(impatient.latest()), hops);
        ExecutorService callers = Executors.newFixedThreadPool(CALLS_AT_ONCE);
        try (WindlassClient client = connect(PATIENCE);
                LookupFile entries = read(client, table, tally)) {
            TableWriter out = TableWriter.of(format, table.columns(), System.out);
            int blockRows = blockRows(table);
            int callRows = Math.ceilDiv(search == null ? CALL_IDS : CALL_IDS_WITH_SEARCH, idsInARow());
            Supplier<LookupBlock> nextBlock = () -> new LookupBlock(
                    entries.next(blockRows),
                    callRows,
                    queries -> CompletableFuture.supplyAsync(() -> ask(queries, search, client), callers));
            // The cluster works on the next block while this one is written.
            LookupBlock block = nextBlock.get();
            for (long done = 0; !block.entries().isEmpty() && !System.out.checkError(); ) {
                LookupBlock next = nextBlock.get();
                write(block, table, out, tally);
                done += block.entries().size();
                long soFar = done;
                tally.progress(() -> "Looked up " + soFar + " of " + entries.size() + " rows");
                block = next;
            }
            out.finish();
        } catch (IOException e) {
            throw new CommandFailure("cannot write to standard output: " + e.getMessage(), e);
        } finally {
            callers.shutdownNow();
        }
        tally.say(tally.summary());
        return tally.exitCode();
    }

    private LookupFile read(WindlassClient client, FeatureTable table, Tally tally) {
        // The client learns the other nodes from this call, while the node in --url is known to answer.
        client.recentStatus();
        return LookupFile.read(file, options, columns, prefix, table.namesEachAccount(), tally);
    }

    private @Nullable Search search() {
        if (hops == null) {
            if (!kinds.isEmpty() || maxDegree != null || limit != null) {
                throw new CommandFailure("--follow-kind, --max-degree and --limit need --hops");
            }
            return null;
        }
        return new Search(
                hops,
                CommandFailure.onBadInput(() -> KindLists.parse("--follow-kind", kinds)),
                Objects.requireNonNullElse(maxDegree, Search.DEFAULT.maxDegree()),
                Objects.requireNonNullElse(limit, Search.DEFAULT.limit()));
    }

    private static List<Answer> ask(List<PastLookup.Query> queries, @Nullable Search search, WindlassClient client) {
        List<PastLookup> rings = client.lookupEach(queries);
        List<PastNear> near = search == null ? null : client.nearEach(queries, search);
        return IntStream.range(0, rings.size())
                .mapToObj(query -> new Answer(rings.get(query), near == null ? null : near.get(query)))
                .toList();
    }

    private int blockRows(FeatureTable table) {
        long rowBytes =
                (long) idsInARow() * HEAP_BYTES_PER_ID + (long) table.columns().size() * HEAP_BYTES_PER_COLUMN;
        return Math.clamp(
                Runtime.getRuntime().maxMemory() / rowBytes / 2, 1, Math.ceilDiv(MOST_BLOCK_IDS, idsInARow()));
    }

    private int idsInARow() {
        return Math.max(1, columns.size());
    }

    private static void write(LookupBlock block, FeatureTable table, TableWriter out, Tally tally) throws IOException {
        List<List<Answer>> answers = block.awaitAnswers();
        for (int index = 0; index < answers.size(); index++) {
            Entry entry = block.entries().get(index);
            if (hasWindow(entry, answers.get(index), tally)) {
                out.row(table.row(entry, answers.get(index)));
                tally.accept(1);
            }
        }
    }

    /**
     * Tells whether a row's window could be read. If not, the row is reported and left out, since empty features would look like
     * those of an account that does not exist.
     */
    private static boolean hasWindow(Entry entry, List<Answer> answers, Tally tally) {
        for (Answer answer : answers) {
            Integer status = answer.status();
            if (status != null) {
                boolean isGone = status == HttpURLConnection.HTTP_GONE;
                tally.refuseRow(
                        entry.line(),
                        isGone ? "expired" : "unpublished",
                        "the last window before its time is not " + (isGone ? "kept" : "published"));
                return false;
            }
        }
        return true;
    }
}
