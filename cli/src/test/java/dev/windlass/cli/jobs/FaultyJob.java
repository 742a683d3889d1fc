package dev.windlass.cli.jobs;

import dev.windlass.api.Dataflow;
import dev.windlass.api.Job;
import dev.windlass.api.keyed.KeyedLoop;
import dev.windlass.api.keyed.Store;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;

/** Keeps each account's last deposit. Certain accounts, amounts and values of the parameter {@code fault} break it. */
public final class FaultyJob implements Job {
    /** An amount that is stored as one that its record refuses. */
    static final long UNREADABLE = 13;

    public record Deposit(String account, long amount) {
        public Deposit {
            if (account.equals("unlinked")) {
                throw new NoClassDefFoundError("demo/Validator");
            }
        }
    }

    public record Range(long low, long high) {}

    public record TurnedRange(long high, long low) {}

    public record RenamedRange(long low, long top) {}

    public record Balance(long amount) {
        public Balance {
            if (amount == -UNREADABLE) {
                throw new AssertionError("A negative balance");
            }
        }

        @Override
        public long amount() {
            return amount == UNREADABLE ? -amount : amount;
        }
    }

    @Override
    public void define(Dataflow flow) {
        String fault = flow.parameter("fault").orElse("");
        if (fault.equals("definition")) {
            throw new AssertionError("Not defined yet");
        }
        var loop = KeyedLoop.over(
                flow.source(Deposit.class),
                String.class,
                Long.class,
                (deposit, to) -> to.accept(deposit.account(), deposit.amount()));
        Class<?> range = switch (flow.parameter("range").orElse("")) {
            case "turned" -> TurnedRange.class;
            case "renamed" -> RenamedRange.class;
            default -> Range.class;
        };
        var _ = loop.state(Store.carried("ranges", String.class, range));
        var balance = loop.state(Store.carried("balances", String.class, Balance.class));
        if (fault.equals("store")) {
            var _ = loop.state(Store.carried("added", String.class, Long.class));
        }
        var total = loop.longTotal(0, Math::addExact);
        loop.entry(account -> {
            account.set(balance, new Balance(account.input().getLast()));
            account.add(total, account.input().getLast());
        });
    }

    static Path writeJar(Path directory) throws IOException {
        return writeJar(directory, FaultyJob.class);
    }

    static Path writeJar(Path directory, Class<? extends Job> job) throws IOException {
        Path jar = directory.resolve("faulty.jar");
        try (JarOutputStream out = new JarOutputStream(Files.newOutputStream(jar))) {
            for (Class<?> type : job.getNestMembers()) {
                String name = type.getName().replace('.', '/') + ".class";
                out.putNextEntry(new JarEntry(name));
                try (InputStream in = type.getClassLoader().getResourceAsStream(name)) {
                    in.transferTo(out);
                }
            }
        }
        return jar;
    }
}
