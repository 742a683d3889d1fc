package dev.windlass.engine.ingest;

import dev.windlass.engine.EngineException;
import dev.windlass.engine.Submission;
import dev.windlass.engine.Verdict;
import dev.windlass.engine.protocol.NodeContext;
import dev.windlass.engine.protocol.Plan;
import dev.windlass.engine.wire.Message;

/** Takes a client's submissions to the owners of their keys. Its methods are for threads that are not fibers. */
public final class Gateway {
    private final NodeContext node;
    private final Outstanding outstanding;
    private final Credit credit;

    /** Tells a key's owner, which knows the batch's window if it has refused it before, and will see its retry. */
    record RefusedUnread(String key) implements Message {}

    public Gateway(NodeContext node, Admission admission) {
        this.node = node;
        this.outstanding = admission.outstanding();
        this.credit = admission.credit();
        node.rpc().serveNotices(RefusedUnread.class, (_, notice) -> outstanding.noteUnread(notice.key()));
    }

    public Verdict submit(Submission submission) {
        Submit request = new Submit(partitionOf(submission.key()), submission);
        long[] windows = Part.windowsOf(submission.records(), _ -> true, node.settings());
        return node.fibers().enter(() -> outstanding.during(submission.key(), windows, () -> callOwner(request)));
    }

    /** Notes that the batch with this key has been turned away before it was read. It does not block. */
    public void noteRefusedUnread(String key) {
        node.fibers().spawn(() -> node.rpc().tell(keeperOf(key), new RefusedUnread(key)));
    }

    /** An owner may be missing, or unable to log, just because of a shortage. */
    private Verdict callOwner(Submit request) {
        try {
            return node.router().callOwner(request.partition(), request);
        } catch (EngineException e) {
            throw credit.shortage()
                    .filter(_ -> e.reason() == EngineException.Reason.UNAVAILABLE)
                    .map(room -> EngineException.unavailable(room.refusal() + ". " + e.getMessage()))
                    .orElse(e);
        }
    }

    /** This node stands in for an owner that it cannot reach. */
    private int keeperOf(String key) {
        Plan plan = node.view().plan();
        int owner = plan.epoch() == 0 ? node.id() : plan.owners()[partitionOf(key)];
        return node.rpc().isSilent(owner) ? node.id() : owner;
    }

    private int partitionOf(String key) {
        return Submit.partitionOf(key, node.settings().partitions());
    }
}
