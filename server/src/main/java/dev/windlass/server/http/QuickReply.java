package dev.windlass.server.http;

import java.io.ByteArrayOutputStream;
import java.util.function.Consumer;
import org.eclipse.jetty.http.HttpStatus;
import tools.jackson.core.JsonGenerator;

/** The whole reply to a {@link QuickCall}. */
public record QuickReply(int status, String mediaType, byte[] body, boolean isTemporary, boolean isClosing) {
    private static final int USUAL_BYTES = 512;

    public static QuickReply json(byte[] body) {
        return new QuickReply(HttpStatus.OK_200, Json.MEDIA_TYPE, body, false, false);
    }

    public static QuickReply json(Consumer<JsonGenerator> writer) {
        ByteArrayOutputStream body = new ByteArrayOutputStream(USUAL_BYTES);
        try (JsonGenerator json = Json.MAPPER.createGenerator(body)) {
            writer.accept(json);
            json.writeRaw('\n');
        }
        return json(body.toByteArray());
    }

    /**
     * Returns a refusal as a reply, for one that is common. Failing the future has the same effect, but costs a
     * stack trace.
     */
    public static QuickReply of(Problem problem) {
        return new QuickReply(
                problem.status(), Problem.MEDIA_TYPE, problem.toJson(), problem.isTemporary(), problem.isClosing());
    }
}
