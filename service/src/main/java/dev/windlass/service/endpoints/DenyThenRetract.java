package dev.windlass.service.endpoints;

import dev.windlass.components.contraction.removal.Retraction;
import dev.windlass.engine.EngineException;
import dev.windlass.engine.Requester;
import dev.windlass.server.http.Problem;
import dev.windlass.server.stored.ListFullException;
import dev.windlass.service.lists.DenyList;
import dev.windlass.service.lists.OwedRetractions;
import dev.windlass.service.lists.OwedRetractions.Owed;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Denies accounts, and retracts them once that holds on every node. Once they are denied, this needs neither its client nor its first node. */
record DenyThenRetract(DenyList denyList, OwedRetractions owed, Maker maker) {
    private static final Logger LOG = LoggerFactory.getLogger(DenyThenRetract.class);

    private static final Duration LOOK_INTERVAL = Duration.ofSeconds(5);

    interface Maker {
        boolean hasRetraction(String key);

        Retraction make(Owed order) throws InterruptedException;
    }

    Retraction carryOut(Owed order) throws InterruptedException {
        if (!owed.add(order)) {
            throw new Problem(422, "The idempotency key is in use for another request, which denies other accounts");
        }
        // An order goes only after its retraction is made. So a call with this key that came first shows either there
        // or here.
        if (maker.hasRetraction(order.key())) {
            owed.remove(order);
            return maker.make(order);
        }
        DenyList.Entries inForce;
        try {
            inForce = denyList.add(new DenyList.Entries(order.accounts(), List.of()));
        } catch (ListFullException e) {
            owed.remove(order);
            throw e;
        }
        return ScopedValue.where(Requester.CURRENT, () -> {}).call(() -> finish(order, inForce));
    }

    /** Finishes what other nodes have left, until the process ends. */
    void watch(BooleanSupplier onDuty) {
        Thread.ofVirtual().name("owed-retractions").start(() -> {
            List<Owed> seen = List.of();
            while (true) {
                try {
                    Thread.sleep(LOOK_INTERVAL);
                    takeOver(seen);
                    seen = onDuty.getAsBoolean() ? owed.all() : List.of();
                } catch (EngineException | Problem e) {
                    LOG.debug("A retraction that follows a denial is left for later", e);
                } catch (RuntimeException e) {
                    LOG.warn("A retraction that follows a denial cannot be made", e);
                } catch (InterruptedException _) {
                    return;
                }
            }
        });
    }

    /** Their own nodes must have had time to deny. If one is still at work, the key makes it one retraction. */
    void takeOver(List<Owed> orders) throws InterruptedException {
        if (orders.isEmpty()) {
            return;
        }
        DenyList.Entries inForce = denyList.add(DenyList.Entries.NONE);
        for (Owed order : owed.all()) {
            try {
                if (orders.contains(order)) {
                    LOG.info(
                            "{} is made, which an interrupted call had left after its denial",
                            finish(order, inForce).id());
                }
            } catch (Problem refusal) {
                LOG.info("An interrupted call to deny and retract is given up: {}", refusal.getMessage());
            }
        }
    }

    private Retraction finish(Owed order, DenyList.Entries inForce) throws InterruptedException {
        if (!denies(inForce, order) || !denies(denyList.entries(), order)) {
            owed.remove(order);
            throw new Problem(
                    409,
                    "An account is not denied now, so somebody may have allowed it since. This call has retracted nothing");
        }
        Retraction made;
        try {
            made = maker.make(order);
        } catch (EngineException e) {
            if (e.reason() != EngineException.Reason.KEY_REUSED && e.reason() != EngineException.Reason.TOO_FAR_AHEAD) {
                throw e;
            }
            owed.remove(order);
            throw new Problem(
                    Problem.of(e).status(),
                    "The accounts are denied, but the retraction is refused. " + e.getMessage());
        }
        owed.remove(order);
        return made;
    }

    private static boolean denies(DenyList.Entries list, Owed order) {
        return Set.copyOf(list.accounts()).containsAll(order.accounts());
    }
}
