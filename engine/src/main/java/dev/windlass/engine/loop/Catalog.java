package dev.windlass.engine.loop;

import dev.windlass.api.Aggregate;
import dev.windlass.api.Channel;
import dev.windlass.api.Declaration;
import dev.windlass.api.JobPlan;
import dev.windlass.api.Query;
import java.util.Arrays;
import java.util.List;

/** A job's declarations, numbered. Every node numbers them alike, so only the numbers travel. */
public record Catalog(JobPlan job, List<Channel> channels, List<Aggregate> aggregates, List<Query> queries) {
    public static Catalog of(JobPlan job) {
        return new Catalog(job, job.declared(Channel.class), job.declared(Aggregate.class), job.declared(Query.class));
    }

    int numberOf(Channel channel) {
        return numberIn(channels, channel);
    }

    public int numberOf(Aggregate aggregate) {
        return numberIn(aggregates, aggregate);
    }

    public int numberOf(Query query) {
        return numberIn(queries, query);
    }

    /** Returns the value of each aggregate before anything is contributed. */
    public long[] identities() {
        long[] values = new long[aggregates.size()];
        Arrays.setAll(values, number -> aggregates.get(number).identity());
        return values;
    }

    /** Returns the fold of two sets of aggregate values. */
    public long[] fold(long[] left, long[] right) {
        long[] values = new long[aggregates.size()];
        Arrays.setAll(values, number -> aggregates.get(number).fold().applyAsLong(left[number], right[number]));
        return values;
    }

    void contribute(long[] values, Aggregate aggregate, long value) {
        int number = numberOf(aggregate);
        values[number] = aggregate.fold().applyAsLong(values[number], value);
    }

    private static int numberIn(List<? extends Declaration> declared, Declaration wanted) {
        for (int number = 0; number < declared.size(); number++) {
            if (declared.get(number).name().equals(wanted.name())) {
                return number;
            }
        }
        throw new IllegalArgumentException("The job does not declare '" + wanted.name() + "'");
    }
}
