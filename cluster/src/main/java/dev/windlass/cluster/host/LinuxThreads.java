package dev.windlass.cluster.host;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Reads and sets the priorities of this process's threads through Linux, which also knows the JVM's internal threads. */
@SuppressWarnings("restricted") // The call only reads one int.
final class LinuxThreads implements LookupPriority.Threads {
    private static final Path FOLDER = Path.of("/proc/self/task");

    /** The positions of fields in a thread's {@code stat} file, counted from after its name. See proc_pid_stat(5). */
    private static final int USER_TICKS = 11;

    private static final int SYSTEM_TICKS = 12;
    private static final int PRIORITY = 37;
    private static final int MILLIS_PER_TICK = 10;

    private static final int SCHED_OTHER = 0;
    private static final int SCHED_RR = 2;

    /**
     * With this flag, threads that a real-time thread starts are ordinary ones. It is always passed, since only a privileged process
     * may clear it.
     */
    private static final int SCHED_RESET_ON_FORK = 0x40000000;

    private final MethodHandle setScheduler = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("sched_setscheduler"),
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS));

    static boolean areKnown() {
        return Files.isDirectory(FOLDER);
    }

    @Override
    public List<Integer> ids() {
        try (Stream<Path> folders = Files.list(FOLDER)) {
            return folders.map(folder -> Integer.valueOf(folder.getFileName().toString()))
                    .toList();
        } catch (IOException _) {
            return List.of();
        }
    }

    @Override
    public Optional<LookupPriority.Sample> sample(int id) {
        try {
            String stat = Files.readString(FOLDER.resolve(id + "/stat"), ISO_8859_1);
            int nameEnd = stat.lastIndexOf(") ");
            if (nameEnd < 0) {
                return Optional.empty();
            }
            String[] fields = stat.substring(nameEnd + 2).split(" ", -1);
            return Optional.of(new LookupPriority.Sample(
                    id,
                    stat.substring(stat.indexOf('(') + 1, nameEnd),
                    MILLIS_PER_TICK * (Long.parseLong(fields[USER_TICKS]) + Long.parseLong(fields[SYSTEM_TICKS])),
                    Integer.parseInt(fields[PRIORITY])));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    @Override
    public boolean setPriority(int id, int priority) {
        int policy = (priority == 0 ? SCHED_OTHER : SCHED_RR) | SCHED_RESET_ON_FORK;
        try (Arena arena = Arena.ofConfined()) {
            return (int) setScheduler.invokeExact(id, policy, arena.allocateFrom(JAVA_INT, priority)) == 0;
        } catch (Throwable e) {
            throw new LinkageError("A native function cannot throw", e);
        }
    }
}
