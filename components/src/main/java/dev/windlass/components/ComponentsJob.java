package dev.windlass.components;

import dev.windlass.api.Dataflow;
import dev.windlass.api.Job;
import dev.windlass.api.PublishedWindow;
import dev.windlass.components.contraction.Contraction;
import dev.windlass.components.propagation.Propagation;
import dev.windlass.components.read.ComponentsReader;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;

/** The jobs that keep components. Their stored state differs, so a cluster keeps the job that it started with. */
@SuppressWarnings("ImmutableEnumChecker") // The job in each constant holds no state, so the enum is immutable.
public enum ComponentsJob implements Job {
    /**
     * Label propagation, which takes about three fewer supersteps than contraction on a window that relabels little. It
     * is not the default because contraction takes a third of the CPU and a fifth of the heap, has no windows of
     * hundreds of supersteps, and can explain a merge. Choose it only to compare the two. See
     * journal/decisions/loop/propagation-or-contraction.md.
     */
    PROPAGATION(new Propagation(), Propagation::reader),
    CONTRACTION(new Contraction(), Contraction::reader);

    public static final ComponentsJob DEFAULT = CONTRACTION;

    private final Job job;
    private final Function<PublishedWindow, ComponentsReader> readers;

    ComponentsJob(Job job, Function<PublishedWindow, ComponentsReader> readers) {
        this.job = job;
        this.readers = readers;
    }

    /** Returns the job with this {@link #jobName}, or throws an {@link IllegalArgumentException} that lists the names. */
    public static ComponentsJob named(String name) {
        List<String> names = Arrays.stream(values()).map(ComponentsJob::jobName).toList();
        if (!names.contains(name)) {
            throw new IllegalArgumentException("No components job is named '" + name + "'. Choose from " + names);
        }
        return values()[names.indexOf(name)];
    }

    public String jobName() {
        return name().toLowerCase(Locale.ROOT);
    }

    @Override
    public void define(Dataflow flow) {
        job.define(flow);
    }

    /** Returns the job's parameters that turn the link store off, for a run that needs only the components. */
    public Map<String, String> withoutLinkStore() {
        return this == CONTRACTION ? Map.of(Contraction.LINK_STORE, "off") : Map.of();
    }

    /** Returns a reader for a window that this job published. */
    public ComponentsReader reader(PublishedWindow window) {
        return readers.apply(window);
    }
}
