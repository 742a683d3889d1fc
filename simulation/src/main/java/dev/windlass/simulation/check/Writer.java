package dev.windlass.simulation.check;

import dev.windlass.api.Rows;
import dev.windlass.api.unstable.CoveringInput;
import dev.windlass.engine.BatchArrival;
import dev.windlass.engine.ClockMode;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.EngineSettings;
import dev.windlass.engine.Verdict;
import dev.windlass.engine.WriterMark;
import dev.windlass.engine.WriterState;
import dev.windlass.engine.WriterTerms;
import dev.windlass.engine.calls.Engine;
import dev.windlass.engine.protocol.TimeLimits;
import dev.windlass.simulation.cluster.Cluster;
import dev.windlass.simulation.world.Machine;
import dev.windlass.simulation.world.World;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The calls that change a cluster, each checked as its answer arrives. They retry on any node until they have one. */
public final class Writer {
    /** How long a node may take to notice that it is cut off. */
    private static final long NOTICE_MILLIS = TimeLimits.CONTACT_MILLIS;

    /** How far pauses and delayed frames can put a node's idea of the time behind. */
    private static final long MAX_STALENESS_MILLIS = 20_000;

    /** The fewest nodes among which every majority of the voters outvotes one wrong clock. */
    private static final int OUTVOTING_NODES = 4;

    private static final long FINGERPRINT = 1;
    private static final long OTHER_FINGERPRINT = 2;

    private final Cluster cluster;
    private final World world;
    private final EngineSettings settings;
    private final Caller caller;
    private final Watermark watermark;
    private final Audit audit;
    private double unreadChance;
    private long uploadMillis;
    private int uploadsToRefuse;
    private int uploadsToBreak;
    private boolean restamps;
    private @Nullable Long heldTime;
    private @Nullable String writerName;
    private long latestOrderedTime;

    Writer(Cluster cluster, Caller caller, Watermark watermark, Audit audit) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.settings = cluster.settings();
        this.caller = caller;
        this.watermark = watermark;
        this.audit = audit;
    }

    /** Makes nodes refuse a share of the batches before they have read them, as a busy HTTP server does. */
    public void refuseUnread(double chance) {
        unreadChance = chance;
    }

    /** Makes new batches say that their sender keeps the window of {@code time} open for them. */
    public void sayHolding(@Nullable Long time) {
        heldTime = time;
    }

    /** Makes this client's calls skip some nodes. */
    public void leaveOut(Set<Integer> nodes) {
        caller.leaveOut(nodes);
    }

    /** Makes this client soon leave a node that has stopped, as the Java client does. */
    public void leaveStoppedNodes() {
        caller.leaveStoppedNodes();
    }

    /** Makes new batches ask for their late records to be restamped. */
    public void restampLate() {
        restamps = true;
    }

    /** Makes the batches name a writer. */
    public void sayWriter(String name) {
        writerName = name;
    }

    /** Makes each batch take this long to arrive, as over a slow line. */
    public void uploadFor(long millis) {
        uploadMillis = millis;
    }

    /** Makes the next {@code count} slow uploads be refused at their ends, as by a node that runs short of memory. */
    public void haveUploadsRefused(int count) {
        uploadsToRefuse = count;
    }

    /** Makes the next {@code count} slow uploads break off halfway. */
    public void haveUploadsBreak(int count) {
        uploadsToBreak = count;
    }

    /** Sends one random record for each time, under a new key. */
    public Verdict submitAt(long... times) {
        Rows records = new Rows(cluster.plan().inputWidth());
        for (long time : times) {
            cluster.workload().addRecord(records, time, world.random());
        }
        return submit(records);
    }

    /** Sends records under a new key. */
    public Verdict submit(Rows records) {
        Batch batch = new Batch(
                "key-" + audit.batches().size(), records, heldTime, restamps, world.millis(), watermark.confirmed());
        audit.batches().add(batch);
        return caller.insist(node -> attempt(node, batch));
    }

    /** Sends records that take effect after all ordered ones of their sort whose verdict has come. */
    public Verdict submitInOrder(Rows records) {
        Optional<CoveringInput.Cover> cover = cluster.workload().coverOf(records);
        Batch batch = Batch.ordered(
                "key-" + audit.batches().size(), records, cover.isPresent(), world.millis(), watermark.confirmed());
        audit.batches().add(batch);
        long earliest = latestOrderedTime;
        long covered = latestCoveredTime(cover, /* onlyAccepted= */ true);
        Verdict verdict = caller.insist(node -> attempt(node, batch));
        Supplier<String> got = () -> batch.key() + " got " + Batch.describe(verdict);
        Invariant.ORDERED_INPUT_KEEPS_ITS_ORDER.check(
                verdict.fromTime() >= earliest && verdict.accepts(verdict.fromTime()),
                () -> got.get() + " after another had got " + earliest);
        Invariant.COVERING_INPUT_FOLLOWS_ITS_RECORDS.check(
                settings.windowOf(verdict.fromTime()) >= settings.windowOf(covered),
                () -> got.get() + ", but covers a record of time " + covered);
        Invariant.ORDERED_INPUT_IS_NOT_DATED_BACK.check(
                cover.isPresent() || isRecentFor(batch, settings.startOf(settings.windowOf(verdict.fromTime()) + 1)),
                () -> got.get() + " at time " + watermark.now());
        long needed =
                cover.isPresent() ? latestCoveredTime(cover, /* onlyAccepted= */ false) : watermark.presentAtMost();
        Invariant.ORDERED_INPUT_IS_NOT_PUT_OFF.check(
                verdict.fromTime() <= Math.max(needed, Math.max(latestOrderedTime, watermark.atMost())),
                () -> got.get() + " at watermark " + watermark.atMost() + ", and needed " + needed);
        latestOrderedTime = Math.max(latestOrderedTime, verdict.fromTime());
        return verdict;
    }

    private long latestCoveredTime(Optional<CoveringInput.Cover> cover, boolean onlyAccepted) {
        long latest = 0;
        for (Batch batch : audit.batches()) {
            for (int row = 0;
                    cover.isPresent()
                            && !batch.isOrdered()
                            && row < batch.records().size();
                    row++) {
                long time =
                        batch.isDecided() ? batch.timeOf(row) : batch.records().get(row, 0);
                boolean counts = batch.isDecided() ? batch.verdict().accepts(time) : !onlyAccepted;
                if (counts && time > latest && cover.get().includes(batch.records(), row)) {
                    latest = time;
                }
            }
        }
        return latest;
    }

    /** Sends any earlier batch once more, or tries its key with another body. */
    public void repeatAny() {
        if (!audit.batches().isEmpty()) {
            Batch batch = world.pick(audit.batches());
            if (batch.isDecided() && world.chance(0.2)) {
                caller.ask(cluster.anyNode(), "submit", engine -> reuseKey(engine, batch));
            } else {
                attempt(cluster.anyNode(), batch);
            }
        }
    }

    private Optional<Verdict> attempt(int node, Batch batch) {
        return caller.ask(node, "submit " + batch.key(), engine -> {
            if (unreadChance > 0 && world.chance(unreadChance)) {
                throw refuseUnread(engine, batch);
            }
            Verdict verdict = upload(engine, batch);
            world.log("client: " + batch.key() + " accepts " + Batch.describe(verdict));
            check(node, batch, verdict);
            return verdict;
        });
    }

    private Verdict upload(Engine engine, Batch batch) {
        if (uploadMillis == 0 && writerName == null) {
            return engine.submit(batch.attempt(FINGERPRINT));
        }
        try (BatchArrival arrival = engine.expectBatch(batch.key())) {
            if (writerName != null) {
                arrival.noteWriter(writerName);
            }
            if (uploadsToBreak > 0) {
                uploadsToBreak--;
                world.sleep(uploadMillis / 2);
                throw refuseUnread(engine, batch);
            }
            world.sleep(uploadMillis);
            if (uploadsToRefuse > 0) {
                uploadsToRefuse--;
                throw refuseUnread(engine, batch);
            }
            return arrival.submit(batch.attempt(FINGERPRINT));
        }
    }

    private static EngineException refuseUnread(Engine engine, Batch batch) {
        engine.notePushBack(batch.key());
        return new EngineException(EngineException.Reason.OVERLOADED, "The batch was not read");
    }

    private void check(int node, Batch batch, Verdict verdict) {
        batch.decide(verdict);
        Invariant.MINORITY_DOES_NOT_ACKNOWLEDGE.check(
                !cluster.site().topology().inMinoritySince(node, batch.createdAtMillis() - NOTICE_MILLIS),
                () -> "Node " + node + " acknowledged " + batch.key());
        Invariant.NOTHING_CLOSES_EARLY.check(
                batch.isOrdered() || verdict.fromTime() <= watermark.atMost(),
                () -> batch.key() + " got " + Batch.describe(verdict) + " at watermark " + watermark.atMost());
        Invariant.ONE_CLOCK_CANNOT_REFUSE_RECORDS.check(
                batch.isOrdered() || isRecentFor(batch, verdict.untilTime()),
                () -> batch.key() + " got " + Batch.describe(verdict) + " at time " + watermark.now());
        long firstOpen = settings.windowOf(batch.watermarkAtCreation());
        Invariant.VERDICTS_FOLLOW_THE_WATERMARK.check(
                verdict.fromTime() >= settings.startOf(firstOpen)
                        && verdict.untilTime() >= settings.startOf(firstOpen + settings.futureWindows() + 1),
                () -> batch.key() + " got " + Batch.describe(verdict) + " after a call had moved the watermark to "
                        + batch.watermarkAtCreation());
    }

    /** Tells whether a time is not long before a batch was made, as far as the cluster's clock must know. */
    private boolean isRecentFor(Batch batch, long time) {
        return settings.clock() == ClockMode.MANUAL
                || settings.nodes() < OUTVOTING_NODES
                || time > Machine.START_MILLIS + batch.createdAtMillis() - MAX_STALENESS_MILLIS;
    }

    private static boolean reuseKey(Engine engine, Batch batch) {
        try {
            engine.submit(batch.attempt(OTHER_FINGERPRINT));
        } catch (EngineException e) {
            if (e.reason() == EngineException.Reason.KEY_REUSED) {
                return true;
            }
            throw e;
        }
        throw Invariant.ONE_KEY_ONE_VERDICT.brokenBy(batch.key() + " was taken for another request");
    }

    public void advanceWatermark(long time) {
        watermark.request(time);
        caller.insist(node -> caller.ask(node, "advanceWatermark", engine -> {
            try {
                engine.advanceWatermark(time);
                world.log("client: the watermark is at " + time);
                watermark.confirm(time);
            } catch (EngineException e) {
                // A call that was stuck in a paused node may run after the switch to the wall clock.
                if (e.reason() != EngineException.Reason.WRONG_CLOCK || !watermark.mayFollowWallClock()) {
                    throw e;
                }
            }
            return true;
        }));
    }

    public void useWallClock() {
        watermark.requestWallClock();
        caller.insist(node -> caller.ask(node, "useWallClock", engine -> {
            engine.useWallClock();
            return true;
        }));
    }

    public WriterState mark(String name, long mark, WriterTerms terms) {
        return mark(name, () -> mark, terms);
    }

    /** Sends the mark that holds at each attempt. */
    public WriterState mark(String name, LongSupplier marks, WriterTerms terms) {
        return caller.insist(node -> {
            long mark = marks.getAsLong();
            return caller.ask(node, "mark", engine -> engine.mark(name, mark, terms));
        });
    }

    public void endWriter(String name) {
        caller.insist(node -> caller.ask(node, "endWriter", engine -> {
            engine.endWriter(name);
            return true;
        }));
    }

    public List<WriterMark> writers() {
        return caller.insist(node -> caller.ask(node, "writers", Engine::writers));
    }

    public void hold(String name, long time, Duration ttl) {
        caller.insist(node -> caller.ask(node, "hold", engine -> {
            engine.hold(name, time, ttl);
            return true;
        }));
    }

    public void releaseHold(String name) {
        caller.insist(node -> caller.ask(node, "releaseHold", engine -> {
            engine.releaseHold(name);
            return true;
        }));
    }

    public void setCancelled(boolean cancelled) {
        caller.insist(node -> caller.ask(node, "setCancelled", engine -> {
            engine.setCancelled(cancelled);
            return true;
        }));
    }
}
