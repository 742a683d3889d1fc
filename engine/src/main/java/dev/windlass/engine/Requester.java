package dev.windlass.engine;

/**
 * The client on whose behalf the calling thread changes something. A client that gives up on a request sends it again elsewhere,
 * and goes on to later changes, which the first copy must then not undo.
 *
 * <p>So each change has three steps: read the version that it builds on, call {@link #requireCurrentWaiting}, and write only if that
 * version still holds. However long a node stops between the steps, either the check fails or the write does.
 *
 * <p>A read asks too, before each round of questions, so that it stops when its client has gone.
 */
public interface Requester {
    ScopedValue<Requester> CURRENT = ScopedValue.newInstance();

    /** Throws if the client may have given up on its request. */
    void requireWaiting();

    /** Throws if the calling thread's client may have given up. It does nothing if the thread works for no client. */
    static void requireCurrentWaiting() {
        if (CURRENT.isBound()) {
            CURRENT.get().requireWaiting();
        }
    }
}
