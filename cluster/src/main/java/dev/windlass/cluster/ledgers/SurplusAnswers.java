package dev.windlass.cluster.ledgers;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import org.apache.bookkeeper.client.BookKeeper;
import org.apache.bookkeeper.proto.BookieClient;
import org.apache.bookkeeper.proto.BookkeeperInternalCallbacks.BatchedReadEntryCallback;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.jspecify.annotations.Nullable;

/**
 * Frees the answers to a batch read that come after the first.
 *
 * <p>A read that is slow is also sent to another bookie. BookKeeper 4.18 decodes each answer with one reference too many, so
 * one that the read does not keep stays in direct memory for good. Busy bookies could use all of that up within a minute.
 */
record SurplusAnswers(BookieClient bookies) implements InvocationHandler {
    /** One is released by the connection, and one by nobody. A read that keeps the answer adds a third. */
    private static final int REFERENCES_AS_DECODED = 2;

    /** The client has no hook for this. */
    static void freeIn(BookKeeper client) {
        Object freeing = Proxy.newProxyInstance(
                BookieClient.class.getClassLoader(),
                new Class<?>[] {BookieClient.class},
                new SurplusAnswers(client.getClientCtx().getBookieClient()));
        try {
            FieldUtils.writeField(client, "bookieClient", freeing, /* forceAccess= */ true);
        } catch (IllegalAccessException e) {
            throw new LinkageError("BookKeeper's client has changed", e);
        }
    }

    @Override
    public @Nullable Object invoke(Object proxy, Method method, Object @Nullable [] arguments) throws Throwable {
        for (int place = 0; arguments != null && place < arguments.length; place++) {
            if (arguments[place] instanceof BatchedReadEntryCallback read
                    && method.getParameterTypes()[place] == BatchedReadEntryCallback.class) {
                arguments[place] = freeing(read);
            }
        }
        try {
            return method.invoke(bookies, arguments);
        } catch (InvocationTargetException e) {
            throw e.getCause();
        }
    }

    static BatchedReadEntryCallback freeing(BatchedReadEntryCallback read) {
        return (code, ledgerId, firstId, entries, context) -> {
            boolean hasSurplus = entries != null && entries.refCnt() == REFERENCES_AS_DECODED;
            read.readEntriesComplete(code, ledgerId, firstId, entries, context);
            if (hasSurplus && entries.refCnt() == REFERENCES_AS_DECODED) {
                entries.release();
            }
        };
    }
}
