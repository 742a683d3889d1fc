package dev.windlass.bench.check;

import static dev.windlass.traffic.Link.dst;
import static dev.windlass.traffic.Link.src;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.bench.load.Plan;
import dev.windlass.bench.load.Spelling;
import dev.windlass.client.Link;
import dev.windlass.client.WindowReader;
import dev.windlass.traffic.Workload;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RingJudgeTest {
    private static final Plan PLAN = Plan.of(Workload.PAYMENTS.traffic(1, 1, 1_000), Spelling.TEXT, 60_000, 0);

    @Test
    void aPathMustCiteTheEarliestLinkOfAPairEitherWayRound() {
        List<Link> sent = sent();
        Link answer = sent.stream()
                .filter(link -> sent.stream()
                        .anyMatch(other -> other.time() < link.time()
                                && other.src().equals(link.dst())
                                && other.dst().equals(link.src())))
                .findFirst()
                .orElseThrow();

        assertThat(judgePathOf(sent.getFirst())).startsWith("exact");
        assertThatThrownBy(() -> judgePathOf(answer))
                .isInstanceOf(WrongAnswer.class)
                .hasMessageContaining("joined its ends");
    }

    @Test
    void aPathMustNotCiteTheOnlyLinkOfAPairThatOtherLinksHadJoined() {
        List<Link> sent = sent();
        Link closesATriangle = sent.stream()
                .filter(link -> !neighboursBefore(link.time(), link.src(), sent).contains(link.dst()))
                .filter(link -> neighboursBefore(link.time(), link.src(), sent).stream()
                        .anyMatch(neighboursBefore(link.time(), link.dst(), sent)::contains))
                .findFirst()
                .orElseThrow();

        assertThatThrownBy(() -> judgePathOf(closesATriangle))
                .isInstanceOf(WrongAnswer.class)
                .hasMessageContaining("joined its ends");
    }

    @Test
    void aLinkMayBeCitedWithANullKindAndAnEmptyOne() {
        Link link = sent().getFirst();

        assertThat(judgePathOf(link, new Link(link.src(), link.dst(), link.time(), "")))
                .startsWith("exact");
    }

    private static List<String> neighboursBefore(long timeMs, String account, List<Link> links) {
        return links.stream()
                .filter(link -> link.time() < timeMs
                        && (link.src().equals(account) || link.dst().equals(account)))
                .map(link -> link.src().equals(account) ? link.dst() : link.src())
                .toList();
    }

    private static List<Link> sent() {
        Plan.Window window = PLAN.windows().getFirst();
        return IntStream.range(0, window.traffic().links())
                .mapToObj(position -> new Link(
                        PLAN.account(src(window.traffic().link(position))),
                        PLAN.account(dst(window.traffic().link(position))),
                        PLAN.timeMs(window, position),
                        null))
                .filter(link -> !link.src().equals(link.dst()))
                .toList();
    }

    private static String judgePathOf(Link... links) {
        Audit audit = new Audit(PLAN);
        for (Link link : links) {
            audit.add(new Claim.Path(
                    "test", 0, link.src(), link.dst(), new WindowReader.Path(true, List.of(link), true)));
        }
        return audit.judge();
    }
}
