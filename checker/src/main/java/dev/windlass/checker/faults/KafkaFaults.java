package dev.windlass.checker.faults;

import dev.windlass.checker.record.Clock;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/** The faults of the sources, the sink and the broker. They may run beside those of the nodes. */
record KafkaFaults(Injector faults, LocalKafka.Parts kafka) {
    /** Goes through the faults in turn while {@code goOn} holds. The sink shares the fate of a single source. */
    void run(SplittableRandom draws, BooleanSupplier goOn) throws IOException, InterruptedException {
        List<Integer> sources = kafka.sources();
        List<Integer> all = new ArrayList<>(sources);
        all.addAll(List.of(kafka.sink(), kafka.broker()));
        for (int round = 0;
                !Clock.await(Duration.ofMillis(draws.nextLong(8000, 25_000)), () -> !goOn.getAsBoolean());
                round++) {
            faults.restartCrashed(all, List.of());
            List<Integer> pair = List.of(sources.get(draws.nextInt(sources.size())), kafka.sink());
            switch (round % 5) {
                case 0 -> restart("kill-source-and-sink", pair);
                case 1 -> {
                    // The pause lasts until the source's partitions have moved to the other source.
                    faults.note("pause-source-and-sink", pair);
                    faults.freeze(pair, draws.nextLong(12_000, 20_000));
                }
                case 2 -> restart("kill-all-sources", sources);
                case 3 -> restart("kill-broker", List.of(kafka.broker()));
                default -> rewind(draws.nextLong(1, 20_000));
            }
        }
        faults.restartCrashed(all, List.of());
    }

    private void restart(String kind, List<Integer> victims) throws IOException, InterruptedException {
        faults.note(kind, victims);
        faults.cluster().processes().kill(victims);
        faults.start(victims);
    }

    private void rewind(long records) throws IOException, InterruptedException {
        faults.note("reset-offsets", kafka.sources());
        faults.cluster().processes().kill(kafka.sources());
        while (!kafka.topic().rewind(records)) {
            Thread.sleep(500);
        }
        faults.start(kafka.sources());
    }
}
