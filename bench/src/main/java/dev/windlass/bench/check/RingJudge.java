package dev.windlass.bench.check;

import static dev.windlass.bench.check.Audit.expect;

import dev.windlass.bench.load.Plan;
import dev.windlass.client.Link;
import dev.windlass.client.WindowReader;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/** Judges what was said about rings, against an oracle that has reached the claim's window. */
record RingJudge(Plan plan, Oracle oracle, CitedLinks cited) {
    void judge(Claim.Members claim) {
        WindowReader.Members page = claim.page();
        expectRing(claim, claim.account(), page.label(), page.size());
        page.members().forEach(member -> expectRing(claim, member, page.label(), page.size()));
        int expected = (int) Math.min(page.size(), claim.limit());
        expect(claim, "number of members on the page", expected, page.members().size());
        expect(
                claim,
                "number of distinct members",
                expected,
                Set.copyOf(page.members()).size());
    }

    /** Judges labels, sizes and the order. Of a ranking by size, it also judges that none is missing. */
    void judge(Claim.Top claim) {
        List<WindowReader.Component> top = claim.components();
        top.forEach(ring -> expectRing(claim, ring.label(), ring.label(), ring.size()));
        long distinct =
                top.stream().map(WindowReader.Component::label).distinct().count();
        expect(claim, "number of distinct top components", (long) top.size(), distinct);
        boolean bySize = claim.order() == WindowReader.Order.SIZE;
        List<Long> keys =
                top.stream().map(ring -> bySize ? ring.size() : ring.growth()).toList();
        expect(
                claim,
                "ranking",
                bySize
                        ? oracle.largestSizes(claim.limit())
                        : keys.stream().sorted(Comparator.reverseOrder()).toList(),
                keys);
    }

    void judge(Claim.Path claim) {
        long from = plan.spelling().parse(claim.from());
        long to = plan.spelling().parse(claim.to());
        if (oracle.size(from) == 0 || oracle.size(to) == 0 || oracle.label(from) != oracle.label(to)) {
            throw new IllegalStateException("The benchmark timed a path between accounts that are not linked");
        }
        expect(
                claim,
                "connection from " + claim.from() + " to " + claim.to(),
                true,
                claim.path().connected());
        String at = claim.from();
        for (Link link : claim.links()) {
            expect(claim, "fact that " + link + " was sent", cited.wasSent(link), true);
            expect(claim, "fact that " + link + " joined its ends", cited.hasJoined(link), true);
            expect(
                    claim,
                    "account that " + link + " leads on from",
                    at,
                    link.dst().equals(at) ? at : link.src());
            at = link.src().equals(at) ? link.dst() : link.src();
        }
        expect(claim, "end of the path from " + claim.from(), claim.to(), at);
    }

    private void expectRing(Claim claim, String account, String label, long size) {
        long id = plan.spelling().parse(account);
        expect(claim, "size of the component of " + account, oracle.size(id), size);
        expect(claim, "label of " + account, plan.spelling().spell(oracle.label(id)), label);
    }
}
