package dev.windlass.engine.exchange;

import dev.windlass.engine.loop.Mail;
import dev.windlass.engine.loop.Tally;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** What one member has received in one superstep: its messages, and the other members' tallies. */
final class Round {
    private final Mail mail;
    private final Map<Integer, Arrivals> byHop = new HashMap<>();
    private long receivedBytes;
    private boolean isMailHeldBack;

    /** What has come in during one hop, by sender. */
    private record Arrivals(Map<Integer, Integer> nextIndex, SortedMap<Integer, Tally> tallies) {}

    Round(Mail mail) {
        this.mail = mail;
    }

    Mail mail() {
        return mail;
    }

    /** Takes in a frame, unless it is a repeat or out of order. Tells whether it was its sender's last in the hop. */
    boolean receive(Frame frame) {
        Arrivals arrivals = arrivalsIn(frame.hop());
        if (arrivals.nextIndex().getOrDefault(frame.sender(), 0) != frame.index()) {
            return false;
        }
        receivedBytes += frame.loadBytes();
        frame.loads().forEach(load -> mail.post(load.partition(), load.channel(), load.messages()));
        arrivals.nextIndex().put(frame.sender(), frame.index() + 1);
        isMailHeldBack |= frame.mailHeldBack();
        if (frame.tally() != null) {
            arrivals.tallies().put(frame.sender(), frame.tally());
        }
        return frame.isLast();
    }

    /** Returns the size of the mail that this member has sent itself. */
    long ownBytes() {
        return mail.postedBytes() - receivedBytes;
    }

    /** Returns the tallies of the members whose last frames of a hop have come. */
    SortedMap<Integer, Tally> talliesOf(Hop hop) {
        return arrivalsIn(hop.number()).tallies();
    }

    /** Notes that this member has too much mail for the {@link Stars}. */
    void noteMailHeldBack() {
        isMailHeldBack = true;
    }

    /** Tells whether this member, or any that it has heard of, has too much mail for the {@link Stars}. */
    boolean isMailHeldBack() {
        return isMailHeldBack;
    }

    private Arrivals arrivalsIn(int hop) {
        return byHop.computeIfAbsent(hop, _ -> new Arrivals(new HashMap<>(), new TreeMap<>()));
    }
}
