package dev.windlass.server.endpoints;

import dev.windlass.engine.Verdict;
import dev.windlass.server.input.Batch;
import dev.windlass.server.input.Screen;
import dev.windlass.server.metrics.Metrics;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import tools.jackson.core.JsonGenerator;

/** Works out what became of each link of a batch, writes that into the reply, and counts it. */
record Verdicts(Batch batch, Screen.Outcome screened, Verdict verdict, boolean restamps, Metrics metrics) {
    void writeTo(JsonGenerator json) {
        BitSet denied = screened.denied();
        int accepted = 0;
        for (int row = 0; row < batch.rows().size(); row++) {
            accepted += isInTime(row) && !denied.get(row) ? 1 : 0;
        }
        metrics.countLinks("accepted", accepted);
        json.writeNumberProperty("accepted", accepted).writeArrayPropertyStart("rejected");
        if (accepted < batch.size()) {
            writeRejections(json);
        }
        json.writeEndArray();
        if (restamps) {
            writeRestamped(json);
        }
    }

    private void writeRejections(JsonGenerator json) {
        List<Batch.Invalid> invalid = batch.invalid();
        int invalidSeen = 0;
        for (int index = 0; index < batch.size(); index++) {
            int row = index - invalidSeen;
            if (isInvalid(index, invalidSeen)) {
                reject(index, "invalid", Optional.of(invalid.get(invalidSeen++).detail()), json);
            } else if (screened.denied().get(row)) {
                Optional<String> flaw = screened.flawOf(batch.rows(), row);
                reject(index, flaw.isPresent() ? "invalid" : "denied", flaw, json);
            } else if (!isInTime(row)) {
                reject(index, timeOf(row) < verdict.fromTime() ? "late" : "future", Optional.empty(), json);
            }
        }
    }

    private void writeRestamped(JsonGenerator json) {
        json.writeArrayPropertyStart("restamped");
        int invalidSeen = 0;
        int restamped = 0;
        for (int index = 0; index < batch.size(); index++) {
            int row = index - invalidSeen;
            if (isInvalid(index, invalidSeen)) {
                invalidSeen++;
            } else if (verdict.acceptsRestamped(timeOf(row))
                    && !screened.denied().get(row)) {
                restamped++;
                json.writeStartObject()
                        .writeNumberProperty("index", index)
                        .writeNumberProperty("time", verdict.fromTime())
                        .writeEndObject();
            }
        }
        json.writeEndArray();
        metrics.countRestamped(restamped);
    }

    private void reject(int index, String reason, Optional<String> detail, JsonGenerator json) {
        metrics.countLinks(reason, 1);
        json.writeStartObject().writeNumberProperty("index", index).writeStringProperty("reason", reason);
        detail.ifPresent(text -> json.writeStringProperty("detail", text));
        json.writeEndObject();
    }

    /** An invalid link has an index and no row. */
    private boolean isInvalid(int index, int invalidSeen) {
        return invalidSeen < batch.invalid().size()
                && batch.invalid().get(invalidSeen).index() == index;
    }

    private boolean isInTime(int row) {
        return verdict.accepts(timeOf(row)) || (restamps && verdict.acceptsRestamped(timeOf(row)));
    }

    /** Every job's input has its time in the first column. */
    private long timeOf(int row) {
        return batch.rows().get(row, 0);
    }
}
