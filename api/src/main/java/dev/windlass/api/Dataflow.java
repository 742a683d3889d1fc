package dev.windlass.api;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Collects a job's definition: one source, and one chain of operators that follows it. */
public final class Dataflow {
    private final Map<String, String> parameters;
    private final Map<String, Declaration> declarations = new LinkedHashMap<>();
    private final List<Supplier<JobPlan.Stage>> stages = new ArrayList<>();
    private final Map<String, Integer> timesDeclared = new HashMap<>();
    private final Set<String> askedFor = new TreeSet<>();
    private @Nullable Format<?> input;

    Dataflow(Map<String, String> parameters) {
        this.parameters = Map.copyOf(parameters);
    }

    /** Returns a setting that the job was started with. */
    public Optional<String> parameter(String name) {
        askedFor.add(name);
        return Optional.ofNullable(parameters.get(name));
    }

    /**
     * Returns a setting as {@code parser} reads it, if the job was started with it.
     *
     * @throws IllegalArgumentException if the parser does, with the setting's name added
     */
    public <T> Optional<T> parameter(String name, Function<String, T> parser) {
        try {
            return parameter(name).map(parser);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("The parameter '" + name + "' is not valid: " + e.getMessage(), e);
        }
    }

    /** Returns a setting that the job cannot do without, or throws an {@link IllegalArgumentException}. */
    public <T> T requiredParameter(String name, Function<String, T> parser) {
        return parameter(name, parser)
                .orElseThrow(() -> new IllegalArgumentException("The job needs the parameter '" + name + "'"));
    }

    /** Returns a name for the next declaration, which is the same on every node. It is not fit for stored state. */
    public String nextName(String kind) {
        return kind + "#" + declarations.size();
    }

    /** Makes channels, aggregates, tables, archives, sets and queries available to the job's loops and readers. */
    public void declare(Declaration... parts) {
        for (Declaration part : parts) {
            Declaration earlier = declarations.putIfAbsent(part.name(), part);
            if (earlier != null && !earlier.equals(part)) {
                throw new IllegalArgumentException("The job declares two things named '" + part.name() + "'");
            }
            timesDeclared.merge(part.name(), 1, Integer::sum);
            if (part instanceof SetsSpec sets) {
                declare(sets.fences());
            } else if (part instanceof TableSpec table && table.allowsRemoval()) {
                declare(table.vacancies());
            }
        }
    }

    /** Tells whether a part has been declared more than once so far, as it is when several operators use it. */
    public boolean isShared(Declaration part) {
        return timesDeclared.getOrDefault(part.name(), 0) > 1;
    }

    /**
     * Returns the records that clients send, in the columns of the type's {@link Schema}. Each comes with a time, which
     * picks its window. A component named {@code time} gets that time, in milliseconds since 1970.
     */
    public <T> Stream<T> source(Class<T> type) {
        Schema<T> schema = Schema.of(type);
        // This empty table's name records the input's layout. A cluster refuses a job with other tables, so logged
        // input is never read with another layout.
        declare(new TableSpec("input.v1" + schema.layout(), 1));
        return source(new SourceFormat<>(schema));
    }

    /**
     * Returns the records that clients send. Field 0 of each is its time, in milliseconds since 1970. They are spread
     * over the partitions batch by batch, whatever their content.
     */
    public <T> Stream<T> source(Format<T> format) {
        if (input != null) {
            throw new IllegalStateException("A job has only one source");
        }
        input = format;
        return new Stream<>(this, 0, format, UnaryOperator.identity());
    }

    void addStage(int position, Supplier<JobPlan.Stage> stage) {
        if (position != stages.size()) {
            throw new IllegalStateException("A stream can feed only one operator: a job is a single chain");
        }
        stages.add(stage);
    }

    JobPlan plan() {
        if (input == null || stages.isEmpty()) {
            throw new IllegalStateException("The job does nothing: end its stream with iterate or sink");
        }
        for (String name : new TreeSet<>(parameters.keySet())) {
            if (!askedFor.contains(name)) {
                throw new IllegalArgumentException("The job has no parameter '" + name + "'. It has " + askedFor);
            }
            requireNoList(name);
        }
        return new JobPlan(input, stages.stream().map(Supplier::get).toList(), List.copyOf(declarations.values()));
    }

    /**
     * Refuses a value that looks like several parameters in one, such as {@code a=1,b=2}. A value may be any text, so it is refused
     * only if it seems to set another of the job's parameters, and that one is missing.
     */
    private void requireNoList(String name) {
        for (String other : askedFor) {
            Pattern setsOther = Pattern.compile("[,;\\s]" + Pattern.quote(other) + "\\s*=");
            if (!parameters.containsKey(other)
                    && setsOther.matcher(parameters.get(name)).find()) {
                throw new IllegalArgumentException(
                        "The value of '%s' seems to set '%s' too. Give each its own --param".formatted(name, other));
            }
        }
    }
}
