package dev.windlass.engine.wire;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.schema.Cases;
import dev.windlass.engine.schema.Encoding;
import dev.windlass.engine.schema.Schema;

/** A frame's content, which is the schema's message of the same name. */
record Envelope(Kind kind, long call, Record body) {
    private static final Cases<Header> BODIES = new Cases<>(Header.class, Schema.CURRENT.message("Envelope"));

    enum Kind {
        NOTICE,
        REQUEST,
        ANSWER
    }

    /** An {@link EngineException} on the wire. */
    record Refusal(EngineException.Reason reason, String message) {}

    /** Stands for a body that only a later release can read. */
    record Unknown() {}

    private record Header(Kind kind, long call) {}

    /** Lets {@link #decode} know a class of bodies. */
    static void expect(Class<?> bodyClass) {
        BODIES.add(bodyClass);
    }

    static Envelope decode(byte[] frame) {
        Cases.Whole<Header> whole = BODIES.decode(frame);
        return new Envelope(
                whole.header().kind(), whole.header().call(), whole.body().orElseGet(Unknown::new));
    }

    Envelope answer(Record outcome) {
        return new Envelope(Kind.ANSWER, call, outcome);
    }

    Encoding measure() {
        return BODIES.measure(new Header(kind, call), body);
    }
}
