package dev.windlass.engine.platform;

import java.io.IOException;

/** An append has failed because its ledger was sealed under its writer. That says nothing against any node or disk. */
public final class LedgerSealed extends IOException {
    public LedgerSealed(String message) {
        super(message);
    }
}
