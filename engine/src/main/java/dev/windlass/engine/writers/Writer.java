package dev.windlass.engine.writers;

import dev.windlass.engine.WriterTerms;
import dev.windlass.engine.protocol.WriterCalls.WriterId;
import java.util.Objects;

/**
 * One registration of a writer or a hold.
 *
 * <pre>
 * NEW     it keeps windows open, and no reply has said so yet    -> ACTIVE with the first reply, or ENDING
 * ACTIVE                                                         -> ENDING when it is ended or lapses
 * ENDING  it keeps windows open until it is no longer stored
 * </pre>
 */
public final class Writer {
    /** The time-out value of a writer that has not chosen one. */
    private static final long UNNAMED = 0;

    private enum State {
        NEW,
        ACTIVE,
        ENDING
    }

    /**
     * What is stored of a writer. Part of the stored format.
     *
     * @param fromWindow the first open window when it was registered
     * @param silentMillis how much of its time-out is used up; unless that is 0, it has made no call since this
     *     was stored
     * @param calledAt the cluster's time of its last call
     * @param registration the call that registered it
     * @param replays whether it has called during a restored cluster's replay, and has not caught up since that
     *     ended
     */
    record Saved(
            WriterId id,
            long mark,
            long fromWindow,
            long timeoutMillis,
            boolean sole,
            long silentMillis,
            long calledAt,
            long registration,
            boolean replays) {}

    private final WriterId id;
    private final long fromWindow;
    private final long registration;
    private State state;
    private long mark;
    private long timeoutMillis;
    private boolean sole;
    private boolean replays;

    /**
     * When the writer last said that it had sent all that it had, by the cluster's clock. It is not stored, since the writer keeps
     * repeating that.
     */
    private long caughtUpAt = Long.MIN_VALUE;

    /** When the writer last called, by the {@link LapseClock} and by the cluster's clock. */
    private long heardAt;

    private long calledAt;

    /** The length of the writer's silence that its stored page has, or is about to get. */
    private long savedSilenceMillis;

    private Writer(Saved saved, State state, long heardAt) {
        this.id = saved.id();
        this.fromWindow = saved.fromWindow();
        this.registration = saved.registration();
        this.state = state;
        this.mark = saved.mark();
        this.timeoutMillis = saved.timeoutMillis();
        this.sole = saved.sole();
        this.replays = saved.replays();
        this.heardAt = heardAt;
        this.calledAt = saved.calledAt();
        this.savedSilenceMillis = saved.silentMillis();
    }

    static Writer register(WriterId id, long mark, long fromWindow, long call) {
        return new Writer(
                new Saved(id, mark, fromWindow, UNNAMED, /* sole= */ false, 0, 0, call, /* replays= */ false),
                State.NEW,
                0);
    }

    /** Returns a writer that an earlier coordinator stored. {@code heardAt} is by this coordinator's {@link LapseClock}. */
    static Writer recall(Saved saved, long heardAt) {
        return new Writer(saved, State.ACTIVE, heardAt);
    }

    Saved save() {
        return new Saved(
                id, mark, fromWindow, timeoutMillis, sole, savedSilenceMillis, calledAt, registration, replays);
    }

    public WriterId id() {
        return id;
    }

    public long mark() {
        return mark;
    }

    public long caughtUpAt() {
        return caughtUpAt;
    }

    void noteCaughtUp(long clusterTime) {
        caughtUpAt = clusterTime;
    }

    boolean replays() {
        return replays;
    }

    void setReplays(boolean value) {
        replays = value;
    }

    public long fromWindow() {
        return fromWindow;
    }

    public long registration() {
        return registration;
    }

    /**
     * Tells whether this call counts as the writer's registration: either it registered the writer, or it is the first to be
     * answered because the registering call failed.
     */
    public boolean announce(long call) {
        boolean isNew = state == State.NEW;
        state = isNew ? State.ACTIVE : state;
        return isNew || call == registration;
    }

    public boolean wouldChange(WriterTerms terms) {
        return Objects.requireNonNullElse(terms.timeoutMillis(), timeoutMillis) != timeoutMillis
                || Objects.requireNonNullElse(terms.sole(), sole) != sole;
    }

    void take(WriterTerms terms) {
        timeoutMillis = Objects.requireNonNullElse(terms.timeoutMillis(), timeoutMillis);
        sole = Objects.requireNonNullElse(terms.sole(), sole);
    }

    void raiseMark(long time) {
        mark = Math.max(mark, time);
    }

    /**
     * Notes a call, and tells whether the writer's page must be stored again, because it records a silence that has now
     * ended.
     */
    boolean noteCall(long earshotTime, long clusterTime) {
        boolean wasSilent = savedSilenceMillis > 0;
        heardAt = earshotTime;
        calledAt = clusterTime;
        savedSilenceMillis = 0;
        return wasSilent;
    }

    /**
     * Notes the writer's silence so far. It tells whether its page must be stored again, because the silence has grown
     * by {@code stepMillis} or has used up the time-out.
     */
    boolean noteSilence(long earshotTime, long stepMillis) {
        long silentMillis = Math.min(silentMillis(earshotTime), timeout());
        boolean hasGrown = silentMillis >= Math.min(savedSilenceMillis + stepMillis, timeout())
                && silentMillis > savedSilenceMillis;
        savedSilenceMillis = hasGrown ? silentMillis : savedSilenceMillis;
        return hasGrown;
    }

    long silentMillis(long earshotTime) {
        return earshotTime - heardAt;
    }

    long leftMillis(long earshotTime) {
        return Math.clamp(heardAt + timeout() - earshotTime, 0, timeout());
    }

    boolean hasDefaultTimeout() {
        return timeoutMillis == UNNAMED && !id.hold();
    }

    private long timeout() {
        return hasDefaultTimeout() ? WriterTerms.DEFAULT_TIMEOUT.toMillis() : timeoutMillis;
    }

    long calledAt() {
        return calledAt;
    }

    boolean isSole() {
        return sole;
    }

    boolean isEnding() {
        return state == State.ENDING;
    }

    void end() {
        state = State.ENDING;
    }
}
