package dev.windlass.simulation.world;

import java.util.function.LongSupplier;

/** What outlives a node's process: its clock, its disk and its speed. */
public final class Machine {
    /** The true time at which every run starts, in milliseconds since 1970. */
    public static final long START_MILLIS = 1_800_000_000_000L;

    private static final long UNLIMITED = 1L << 50;

    private final World world;
    private final int node;
    private final Throttle uplink;
    private final Throttle downlink;
    private final Throttle disk;
    private long sendDelayMicros;
    private NodeProcess process;
    private long clockErrorMillis;
    private int cores = 2;
    private int slowdown = 1;
    private int jobSlowdown = 1;
    private long computeDelayMicros;
    private long longStepEndMillis;
    private boolean diskFull;
    private boolean catchingUp;
    private long soundScratchReads = Long.MAX_VALUE;
    private long diskBytes = UNLIMITED;
    private LongSupplier usedDiskBytes = () -> 0;

    /** Creates a machine on which nothing runs yet. */
    public Machine(World world, int node) {
        this.world = world;
        this.node = node;
        this.uplink = new Throttle(world);
        this.downlink = new Throttle(world);
        this.disk = new Throttle(world);
        this.process = new NodeProcess(world, this);
        process.kill();
    }

    public int node() {
        return node;
    }

    /** Returns the latest process, which may have been killed. */
    public NodeProcess process() {
        return process;
    }

    /** Starts a new process in place of the last. */
    public NodeProcess boot() {
        process.kill();
        process = new NodeProcess(world, this);
        return process;
    }

    public long wallMillis() {
        return START_MILLIS + world.millis() + clockErrorMillis;
    }

    public void setClockErrorMillis(long millis) {
        clockErrorMillis = millis;
    }

    /** Returns how long this machine takes for what a healthy one does in the given time. */
    public long slowed(long micros) {
        return micros * slowdown;
    }

    /** Queues bytes for another machine, and returns how much longer they take than between two healthy ones. */
    public long sendTo(Machine other, long bytes) {
        return other.node == node ? 0 : sendDelayMicros + Math.max(uplink.take(bytes), other.downlink.take(bytes));
    }

    public void setSendDelayMicros(long micros) {
        sendDelayMicros = micros;
    }

    Throttle uplink() {
        return uplink;
    }

    Throttle downlink() {
        return downlink;
    }

    public Throttle disk() {
        return disk;
    }

    public int cores() {
        return cores;
    }

    /** Sets the number of cores that processes see which start on this machine from now on. */
    public void setCores(int cores) {
        this.cores = cores;
    }

    public int jobSlowdown() {
        return jobSlowdown;
    }

    /** Makes the job's own steps take longer here, as a heavy partition would, and nothing else. */
    public void setJobSlowdown(int factor) {
        jobSlowdown = factor;
    }

    /** Notes that a piece of work which was drawn to be one of the rare long ones has begun. */
    public void noteLongStep(long micros) {
        longStepEndMillis = Math.max(longStepEndMillis, world.millis() + micros / 1_000);
    }

    public boolean isInLongStep() {
        return world.millis() < longStepEndMillis;
    }

    public long computeDelayMicros() {
        return computeDelayMicros;
    }

    /** Makes every piece of work on a compute thread take that much longer, as if there were far more data. */
    public void setComputeDelayMillis(long millis) {
        computeDelayMicros = 1_000 * millis;
    }

    public void setSlowdown(int factor) {
        slowdown = factor;
    }

    /** Tells whether the engine has asked that the check of its copies give way. */
    public boolean isCatchingUp() {
        return catchingUp;
    }

    public void setCatchingUp(boolean catchingUp) {
        this.catchingUp = catchingUp;
    }

    public boolean isDiskFull() {
        return freeDiskBytes() == 0;
    }

    public long freeDiskBytes() {
        return diskFull ? 0 : Math.max(0, diskBytes - usedDiskBytes.getAsLong());
    }

    /** Gives the disk a size, so that it fills up by itself. */
    public void limitDisk(long bytes, LongSupplier usedBytes) {
        diskBytes = bytes;
        usedDiskBytes = usedBytes;
    }

    /** Makes one read of scratch space return a wrong bit, after that many correct reads. */
    public void damageScratchReadAfter(int soundReads) {
        soundScratchReads = soundReads;
    }

    /** Counts a read of scratch space, and tells whether it is the one to be damaged. */
    public boolean damagesScratchRead() {
        return soundScratchReads-- == 0;
    }

    public void setDiskFull(boolean full) {
        diskFull = full;
    }
}
