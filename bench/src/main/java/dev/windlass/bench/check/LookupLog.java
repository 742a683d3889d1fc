package dev.windlass.bench.check;

import dev.windlass.bench.http.Lookup;
import dev.windlass.bench.load.Spelling;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** Keeps millions of answers as numbers, so that the collector's pauses are not what is timed. One thread at a time uses it. */
public final class LookupLog {
    private final Spelling spelling;
    private final Map<Long, LongStream.Builder> byWindow = new TreeMap<>();

    public LookupLog(Spelling spelling) {
        this.spelling = spelling;
    }

    public void add(Lookup answer) {
        String label = answer.label();
        if ((label == null) != (answer.size() == 0)) {
            throw new WrongAnswer("a lookup gave " + answer);
        }
        byWindow.computeIfAbsent(answer.window(), _ -> LongStream.builder())
                .add(spelling.parse(answer.account()))
                .add(label == null ? 0 : spelling.parse(label))
                .add(answer.size());
    }

    public void fileWith(Audit audit, String source) {
        byWindow.forEach((window, answers) ->
                audit.add(new Claim.Accounts(source, window, answers.build().toArray())));
    }
}
