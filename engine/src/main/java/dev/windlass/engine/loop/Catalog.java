package dev.windlass.engine.loop;

import dev.windlass.api.Aggregate;
import dev.windlass.api.Channel;
import dev.windlass.api.Declaration;
import dev.windlass.api.JobPlan;
import dev.windlass.api.Query;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.JobCode;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A job's declarations, numbered. Every node numbers them alike, so only the numbers travel in a loop. */
public record Catalog(
        JobPlan job,
        List<Channel> channels,
        List<Aggregate> aggregates,
        List<Query> queries,
        Map<String, Integer> channelNumbers,
        Map<String, Integer> aggregateNumbers) {
    public static Catalog of(JobPlan job) {
        List<Channel> channels = job.declared(Channel.class);
        List<Aggregate> aggregates = job.declared(Aggregate.class);
        return new Catalog(
                job, channels, aggregates, job.declared(Query.class), numbered(channels), numbered(aggregates));
    }

    int numberOf(Channel channel) {
        return numberIn(channelNumbers, channel);
    }

    public int numberOf(Aggregate aggregate) {
        return numberIn(aggregateNumbers, aggregate);
    }

    /** Finds a query by name and not by number, because the asking node may run another build of the job. */
    public Optional<Query> query(String name) {
        return queries.stream().filter(query -> query.name().equals(name)).findFirst();
    }

    public Query requireQuery(String name) {
        return query(name)
                .orElseThrow(() -> EngineException.jobFailed("The job does not declare the query '" + name + "'"));
    }

    /** Returns the value of each aggregate before anything is contributed. */
    public long[] identities() {
        long[] values = new long[aggregates.size()];
        Arrays.setAll(values, number -> aggregates.get(number).identity());
        return values;
    }

    /** Returns the fold of two sets of a window's aggregate values, or throws {@link EngineException}. */
    public long[] fold(long window, long[] left, long[] right) {
        if (left.length != aggregates.size() || right.length != aggregates.size()) {
            throw otherJob(window);
        }
        long[] values = new long[aggregates.size()];
        JobCode.run(
                () -> "Window " + window + " failed while folding a total over partitions",
                () -> Arrays.setAll(
                        values, number -> aggregates.get(number).fold().applyAsLong(left[number], right[number])));
        return values;
    }

    static EngineException otherJob(long window) {
        return EngineException.jobFailed("Window " + window
                + " failed because the nodes run different jobs. All must have the same jar and parameters");
    }

    /** Folds a value into an aggregate. That runs the job's code, so call it inside {@link JobCode}. */
    void contribute(long[] values, Aggregate aggregate, long value) {
        int number = numberOf(aggregate);
        values[number] = aggregate.fold().applyAsLong(values[number], value);
    }

    private static Map<String, Integer> numbered(List<? extends Declaration> declared) {
        Map<String, Integer> numbers = new HashMap<>();
        for (int number = 0; number < declared.size(); number++) {
            numbers.putIfAbsent(declared.get(number).name(), number);
        }
        return numbers;
    }

    private static int numberIn(Map<String, Integer> numbers, Declaration wanted) {
        Integer number = numbers.get(wanted.name());
        if (number == null) {
            throw new IllegalArgumentException("The job does not declare '" + wanted.name() + "'");
        }
        return number;
    }
}
