package dev.windlass.service.endpoints;

import dev.windlass.components.link.AccountId;
import dev.windlass.components.link.AccountIds;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.std.ToStringSerializer;

/** Writes ids as strings, since many readers of JSON round a number of 64 bits. */
public final class AccountJson extends SimpleModule {
    public AccountJson() {
        addSerializer(AccountId.class, ToStringSerializer.instance);
        addSerializer(AccountIds.class, new ValueSerializer<AccountIds>() {
            @Override
            public void serialize(AccountIds ids, JsonGenerator json, SerializationContext context) {
                json.writeStartArray();
                for (int i = 0; i < ids.size(); i++) {
                    json.writeString(ids.get(i).toString());
                }
                json.writeEndArray();
            }
        });
    }
}
