package dev.windlass.client;

import java.io.IOException;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** How the interface's JSON maps to records. A newer server may send fields that this client does not know. */
final class Json {
    static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
            .build();

    private Json() {}

    /** Reads a node's reply, which is always an object. One that does not end has been cut, which a proxy may hide. */
    static <T> T readReply(byte[] reply, Class<T> type) throws IOException {
        if (reply.length == 0) {
            throw new IOException("the reply is empty");
        }
        try {
            return MAPPER.readValue(reply, type);
        } catch (StreamReadException e) {
            if (reply[0] == '{') {
                throw new IOException("the reply was cut short", e);
            }
            throw e;
        }
    }
}
