package dev.windlass.client;

import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The calls for a job other than components, with the threads and retries of its {@link WindlassClient}. */
public final class JobClient {
    private final Transport transport;
    private final Function<Call, Verdict> sender;

    /**
     * What a cluster's job takes and keeps.
     *
     * @param input the columns of a record, the time among them
     * @param stores the columns of each store, by its name
     */
    public record Description(String job, List<String> input, Map<String, List<String>> stores) {
        /** Tells whether it is one of the jobs that keep components, which take links and no records. */
        public boolean takesLinks() {
            return job.equals("contraction") || job.equals("propagation");
        }
    }

    JobClient(Transport transport, Function<Call, Verdict> sender) {
        this.sender = sender;
        this.transport = transport;
    }

    public Description describe() {
        return transport.json(Call.get("/v1/job"), Description.class);
    }

    /**
     * Sends records, and returns once their verdict is durable.
     *
     * @param key an idempotency key, as for a {@link Batch}
     * @param csv UTF-8 rows under a header that names {@code time} and the columns of the job's input
     * @param untilTime as in {@link Batch#acceptedUntil}, or null
     */
    public Verdict send(String key, byte[] csv, @Nullable Long untilTime) {
        Batch records = Batch.ofCsv(key, csv);
        return send(untilTime == null ? records : records.acceptedUntil(untilTime));
    }

    /** Sends records from {@link Batch#ofCsv}, under a header as above. */
    public Verdict send(Batch records) {
        return sender.apply(records.callTo("/v1/records"));
    }

    /** Returns a store as CSV under a header. Reading throws if the reply is cut short. */
    public InputStream export(String store, long window) {
        return transport.export(Call.get("/v1/stores/" + Call.escape(store)).with("window", window));
    }

    /** Drops the window that is running, and starts no other until {@link #resume}. Input is still accepted. */
    public void cancel() {
        transport.json(Call.postJson("/v1/job/cancel", Map.of()), Object.class);
    }

    public void resume() {
        transport.json(Call.postJson("/v1/job/resume", Map.of()), Object.class);
    }
}
