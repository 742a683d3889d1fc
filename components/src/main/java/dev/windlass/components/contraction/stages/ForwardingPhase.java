package dev.windlass.components.contraction.stages;

import dev.windlass.api.Aggregate;
import dev.windlass.api.Archive;
import dev.windlass.api.ArchiveSpec;
import dev.windlass.api.ArchiveView;
import dev.windlass.api.Channel;
import dev.windlass.api.Finish;
import dev.windlass.api.Headroom;
import dev.windlass.api.LaterWindow;
import dev.windlass.api.LoopPhase;
import dev.windlass.api.Outbox;
import dev.windlass.api.Rows;
import dev.windlass.api.Sets;
import dev.windlass.api.SetsSpec;
import dev.windlass.api.Superstep;
import dev.windlass.api.Table;
import dev.windlass.api.TableSpec;
import dev.windlass.api.TableView;
import java.util.List;
import java.util.function.Supplier;

/** Forwards every call to a superstep or a finish. Only the methods of whichever it wraps may be called. */
public abstract class ForwardingPhase implements Superstep, Finish {
    private final LoopPhase phase;

    protected ForwardingPhase(LoopPhase phase) {
        this.phase = phase;
    }

    @Override
    public List<Rows> input() {
        return phase.input();
    }

    @Override
    public Iterable<Rows> inbox(Channel channel) {
        return phase.inbox(channel);
    }

    @Override
    public Table table(TableSpec spec) {
        return phase.table(spec);
    }

    @Override
    public Archive archive(ArchiveSpec spec) {
        return phase.archive(spec);
    }

    @Override
    public Sets sets(SetsSpec spec) {
        return phase.sets(spec);
    }

    @Override
    public TableView tableBefore(TableSpec spec) {
        return phase.tableBefore(spec);
    }

    @Override
    public ArchiveView archiveBefore(ArchiveSpec spec) {
        return phase.archiveBefore(spec);
    }

    @Override
    public Table windowTable(String name, int width) {
        return phase.windowTable(name, width);
    }

    @Override
    public <T> T memo(Class<T> type, Supplier<T> create) {
        return phase.memo(type, create);
    }

    @Override
    public <T> T cache(Class<T> type, Supplier<T> create) {
        return phase.cache(type, create);
    }

    @Override
    public long aggregated(Aggregate aggregate) {
        return phase.aggregated(aggregate);
    }

    @Override
    public int number() {
        return ((Superstep) phase).number();
    }

    @Override
    public boolean isLastAllowed() {
        return ((Superstep) phase).isLastAllowed();
    }

    @Override
    public boolean isBeforeInput() {
        return ((Superstep) phase).isBeforeInput();
    }

    @Override
    public boolean isReplayed() {
        return ((Superstep) phase).isReplayed();
    }

    @Override
    public boolean hasLastInput() {
        return ((Superstep) phase).hasLastInput();
    }

    @Override
    public boolean hasMessages() {
        return ((Superstep) phase).hasMessages();
    }

    @Override
    public Headroom headroom() {
        return ((Superstep) phase).headroom();
    }

    @Override
    public void log(String line) {
        ((Superstep) phase).log(line);
    }

    @Override
    public long clockMillis() {
        return ((Superstep) phase).clockMillis();
    }

    @Override
    public Outbox outbox(Channel channel) {
        return ((Superstep) phase).outbox(channel);
    }

    @Override
    public void contribute(Aggregate aggregate, long value) {
        ((Superstep) phase).contribute(aggregate, value);
    }

    @Override
    public void voteToContinue() {
        ((Superstep) phase).voteToContinue();
    }

    @Override
    public List<LaterWindow> laterWindows() {
        return ((Superstep) phase).laterWindows();
    }

    @Override
    public void emit(Rows rows) {
        ((Finish) phase).emit(rows);
    }

    @Override
    public void publish(Aggregate total, long value) {
        phase.publish(total, value);
    }
}
