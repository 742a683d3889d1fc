package dev.windlass.cli.remote;

import dev.windlass.client.PastLookup;
import dev.windlass.client.WindlassClient;
import dev.windlass.files.FileOptions;
import dev.windlass.files.LinkFile;
import dev.windlass.files.LookupFile;
import dev.windlass.files.LookupFile.Entry;
import dev.windlass.files.Tally;
import dev.windlass.files.export.LabelsFormat;
import dev.windlass.files.export.TableWriter;
import dev.windlass.text.CommandFailure;
import dev.windlass.text.Futures;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
    /** An id in its entry, its query and its answer, as objects, with room to spare. */
    private static final int HEAP_BYTES_PER_ID = 2_000;

    /** A block is asked for in the order of time, since each further window in a call costs as much as hundreds of ids. */
    private static final int BLOCK_IDS = Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_ID, 1, 1 << 22);

    /** A node reads a call's windows one after another, so many small calls are faster than a few large ones, and lose less to a refusal. */
    private static final int CALL_IDS = 1_024;

    private static final int CALLS_AT_ONCE = 32;

    /** A large file takes minutes, and one failure of a node must not waste them. */
    private static final Duration PATIENCE = Duration.ofMinutes(10);

    /** A row without any id still has a window, which a question about any account tells. */
    private static final String ANY_ACCOUNT = "0";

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
    int run(WindlassClient impatient) {
        if (Set.copyOf(columns).size() < columns.size()) {
            throw new CommandFailure("--account names a column twice");
        }
        Tally tally = new Tally(err());
        FeatureTable table = new FeatureTable(columns, ReadCommands.tagsIn(impatient.latest()));
        ExecutorService callers = Executors.newFixedThreadPool(CALLS_AT_ONCE);
        try (WindlassClient client = connect(PATIENCE);
                LookupFile entries = LookupFile.read(file, options, columns, prefix, tally)) {
            // From this it learns the other nodes.
            client.recentStatus();
            TableWriter out = TableWriter.of(format, table.columns(), System.out);
            int blockRows = Math.ceilDiv(BLOCK_IDS, idsInARow());
            for (long taken = 0; taken < entries.size() && !System.out.checkError(); taken += blockRows) {
                List<Entry> block = entries.next(blockRows);
                long before = taken;
                List<List<PastLookup>> answers = lookUp(
                        block,
                        client,
                        callers,
                        done -> tally.progress(
                                () -> "Looked up " + (before + done) + " of " + entries.size() + " rows"));
                for (int index = 0; index < block.size(); index++) {
                    if (hasWindow(block.get(index), answers.get(index), tally)) {
                        out.row(table.row(block.get(index), answers.get(index)));
                        tally.accept(1);
                    }
                }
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

    private int idsInARow() {
        return Math.max(1, columns.size());
    }

    /** Returns the answers for each entry's {@link #askedFor}. */
    private List<List<PastLookup>> lookUp(
            List<Entry> block, WindlassClient client, Executor callers, IntConsumer onProgress) {
        int[] byTime = IntStream.range(0, block.size()).toArray();
        LongArrays.radixSortIndirect(
                byTime, block.stream().mapToLong(Entry::time).toArray(), /* stable= */ false);
        int callRows = Math.ceilDiv(CALL_IDS, idsInARow());
        List<CompletableFuture<List<PastLookup>>> calls = new ArrayList<>();
        for (int from = 0; from < byTime.length; from += callRows) {
            List<PastLookup.Query> queries = Arrays.stream(byTime, from, Math.min(byTime.length, from + callRows))
                    .mapToObj(block::get)
                    .flatMap(entry ->
                            askedFor(entry).stream().map(account -> new PastLookup.Query(account, entry.time())))
                    .toList();
            calls.add(CompletableFuture.supplyAsync(() -> client.lookupEach(queries), callers));
        }
        List<List<PastLookup>> answers = new ArrayList<>(Collections.nCopies(block.size(), List.of()));
        int done = 0;
        for (CompletableFuture<List<PastLookup>> call : calls) {
            List<PastLookup> all = Futures.resultOf(call);
            for (int from = 0; from < all.size(); done++) {
                int to = from + askedFor(block.get(byTime[done])).size();
                answers.set(byTime[done], all.subList(from, to));
                from = to;
            }
            onProgress.accept(done);
        }
        return answers;
    }

    private static List<String> askedFor(Entry entry) {
        List<String> present =
                entry.accounts().stream().filter(account -> !account.isEmpty()).toList();
        return present.isEmpty() ? List.of(ANY_ACCOUNT) : present;
    }

    /** A row without a window is reported and left out, since empty features would look like those of an unseen account. */
    private static boolean hasWindow(Entry entry, List<PastLookup> answers, Tally tally) {
        for (PastLookup answer : answers) {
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
