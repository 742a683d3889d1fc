package dev.windlass.simulation.world;

/** Ways in which one part of a machine is slow while its node still answers. */
public enum Slowness {
    /** Its link carries 3 Mbit a second in each direction. */
    NARROW_LINK,
    /** All that it sends arrives 300 ms late. */
    LATE_PACKETS,
    /** Its disk does 10 operations and 1 MiB a second. */
    SLOW_DISK,
    /** Its process runs for 100 ms in every 800. */
    STUTTER;

    /** Begins it, and returns what ends it. */
    public Runnable inflictOn(World world, Machine machine) {
        return switch (this) {
            case NARROW_LINK -> {
                machine.uplink().limit(Long.MAX_VALUE, 3_000_000 / Byte.SIZE);
                machine.downlink().limit(Long.MAX_VALUE, 3_000_000 / Byte.SIZE);
                yield () -> {
                    machine.uplink().lift();
                    machine.downlink().lift();
                };
            }
            case LATE_PACKETS -> {
                machine.setSendDelayMicros(300_000);
                yield () -> machine.setSendDelayMicros(0);
            }
            case SLOW_DISK -> {
                machine.disk().limit(10, 1 << 20);
                yield machine.disk()::lift;
            }
            case STUTTER -> stutter(world, machine);
        };
    }

    private static Runnable stutter(World world, Machine machine) {
        boolean[] ended = {false};
        world.start(() -> {
            while (!ended[0]) {
                NodeProcess process = machine.process();
                process.pause();
                world.sleep(700);
                process.resume();
                world.sleep(100);
            }
        });
        return () -> ended[0] = true;
    }
}
