package dev.windlass.bench.profile;

import com.sun.tools.attach.AgentInitializationException;
import com.sun.tools.attach.AgentLoadException;
import com.sun.tools.attach.AttachNotSupportedException;
import com.sun.tools.attach.VirtualMachine;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs async-profiler inside nodes on this machine. It attaches to them, so they may be of any release. */
public final class Profiler implements AutoCloseable {
    private final List<Long> pids;
    private final Path folder;
    private final Path library;

    public Profiler(List<Long> pids) throws IOException {
        this.pids = pids;
        try (InputStream packed = Profiler.class.getResourceAsStream("/" + platform() + "/libasyncProfiler.so")) {
            if (packed == null) {
                throw new IOException("there is no profiler for " + platform() + ": add --no-stages");
            }
            folder = Files.createTempDirectory("windlass-profile-");
            library = folder.resolve("libasyncProfiler.so");
            Files.copy(packed, library);
        }
    }

    public void start() throws IOException {
        for (long pid : pids) {
            order(pid, "start,event=cpu,interval=2ms,threads");
        }
    }

    /** Returns a line for each stack, with its thread and its frames between semicolons, and then its number of samples. */
    public List<String> stop() throws IOException {
        List<String> stacks = new ArrayList<>();
        Path file = folder.resolve("stacks");
        for (long pid : pids) {
            order(pid, "stop,collapsed,threads,ann,file=" + file);
            stacks.addAll(Files.readAllLines(file));
            Files.delete(file);
        }
        return stacks;
    }

    @Override
    public void close() throws IOException {
        Files.delete(library);
        Files.delete(folder);
    }

    private void order(long pid, String order) throws IOException {
        try {
            VirtualMachine node = VirtualMachine.attach(Long.toString(pid));
            try {
                node.loadAgentPath(library.toString(), order);
            } finally {
                node.detach();
            }
        } catch (AttachNotSupportedException | AgentLoadException | AgentInitializationException e) {
            throw new IOException("process " + pid + " cannot be profiled, so add --no-stages: " + e.getMessage(), e);
        }
    }

    private static String platform() {
        if (System.getProperty("os.name").startsWith("Mac")) {
            return "macos";
        }
        return System.getProperty("os.arch").equals("aarch64") ? "linux-arm64" : "linux-x64";
    }
}
