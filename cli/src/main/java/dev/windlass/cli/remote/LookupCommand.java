package dev.windlass.cli.remote;

import dev.windlass.client.PastLookup;
import dev.windlass.client.WindlassClient;
import dev.windlass.files.FileOptions;
import dev.windlass.files.LinkFile;
import dev.windlass.files.LookupFile;
import dev.windlass.files.LookupFile.Entry;
import dev.windlass.files.Tally;
import dev.windlass.text.Futures;
import dev.windlass.text.Times;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.net.HttpURLConnection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntConsumer;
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
public final class LookupCommand extends CsvCommand {
    /** An entry, its query and its answer, as objects, with room to spare. */
    private static final int HEAP_BYTES_PER_ROW = 2_000;

    /** A block is asked for in the order of time, since each further window in a call costs as much as hundreds of rows. */
    private static final int BLOCK_ROWS = Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_ROW, 1, 1 << 20);

    private static final int CALL_ROWS = 16_384;
    private static final int CALLS_AT_ONCE = 4;

    @Parameters(paramLabel = "FILE", description = LinkFile.DESCRIPTION)
    private String file;

    @Option(
            names = "--account",
            paramLabel = "C",
            description = "The column of the account: a name, or a number from 1.")
    private @Nullable String column;

    @Option(names = "--prefix", paramLabel = "P", description = "Put before each id.")
    private String prefix = "";

    @Mixin
    private FileOptions options;

    static final class WithoutOptionsOfLinks implements IModelTransformer {
        @Override
        public CommandSpec transform(CommandSpec command) {
            Stream.of(
                            "--src",
                            "--dst",
                            "--link",
                            "--kind",
                            "--weight",
                            "--op",
                            "--src-prefix",
                            "--dst-prefix",
                            "--id-prefix",
                            "--missing-id")
                    .map(command::findOption)
                    .forEach(command::remove);
            return command;
        }
    }

    @Override
    int run(WindlassClient client) {
        Tally tally = new Tally(err());
        List<String> tags = ReadCommands.tagsIn(client.latest());
        ExecutorService callers = Executors.newFixedThreadPool(CALLS_AT_ONCE);
        try (LookupFile entries = LookupFile.read(file, options, column, prefix, tally)) {
            headerWithTags(tags, "line", "account", "time", "window", "as_of", "label", "size");
            for (long taken = 0; taken < entries.size() && !System.out.checkError(); taken += BLOCK_ROWS) {
                List<Entry> block = entries.next(BLOCK_ROWS);
                long before = tally.accepted();
                PastLookup[] answers = lookUp(
                        block,
                        client,
                        callers,
                        done -> tally.progress(
                                () -> "Looked up " + (before + done) + " of " + entries.size() + " rows"));
                for (int index = 0; index < answers.length; index++) {
                    print(block.get(index), answers[index], tags, tally);
                }
            }
        } finally {
            callers.shutdownNow();
        }
        flushRows();
        tally.say(tally.summary());
        return tally.exitCode();
    }

    private static PastLookup[] lookUp(
            List<Entry> block, WindlassClient client, Executor callers, IntConsumer onProgress) {
        int[] byTime = IntStream.range(0, block.size()).toArray();
        LongArrays.radixSortIndirect(
                byTime, block.stream().mapToLong(Entry::time).toArray(), /* stable= */ false);
        List<CompletableFuture<List<PastLookup>>> calls = new ArrayList<>();
        for (int from = 0; from < byTime.length; from += CALL_ROWS) {
            List<PastLookup.Query> queries = Arrays.stream(byTime, from, Math.min(byTime.length, from + CALL_ROWS))
                    .mapToObj(block::get)
                    .map(entry -> new PastLookup.Query(entry.account(), entry.time()))
                    .toList();
            calls.add(CompletableFuture.supplyAsync(() -> client.lookupEach(queries), callers));
        }
        PastLookup[] answers = new PastLookup[block.size()];
        int done = 0;
        for (CompletableFuture<List<PastLookup>> call : calls) {
            for (PastLookup answer : Futures.resultOf(call)) {
                answers[byTime[done++]] = answer;
            }
            onProgress.accept(done);
        }
        return answers;
    }

    /** A row without a window is left out, since empty features would look like those of an unseen account. */
    private void print(Entry entry, PastLookup answer, List<String> tags, Tally tally) {
        Integer status = answer.status();
        if (status == null) {
            rowWithTags(
                    tags,
                    answer.tags(),
                    entry.line(),
                    entry.account(),
                    Times.spell(entry.time()),
                    answer.window(),
                    answer.asOf(),
                    answer.label(),
                    answer.size());
            tally.accept(1);
        } else if (status == HttpURLConnection.HTTP_GONE) {
            tally.refuseRow(entry.line(), "expired", "the last window before its time is not kept");
        } else {
            tally.refuseRow(entry.line(), "unpublished", "the last window before its time is not published");
        }
    }
}
