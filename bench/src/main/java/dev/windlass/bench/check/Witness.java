package dev.windlass.bench.check;

import dev.windlass.bench.http.ClusterClient;
import dev.windlass.bench.http.LabelExport;
import dev.windlass.bench.http.Lookup;
import dev.windlass.bench.load.Plan;
import dev.windlass.bench.load.Spelling;
import dev.windlass.bench.load.Tasks;
import dev.windlass.traffic.Link;
import dev.windlass.traffic.Scramble;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Asks a cluster about published windows, and files its answers with an audit.
 *
 * @param exportEvery all labels are fetched for the last window and each this-many before it; for none if 0
 */
public record Witness(ClusterClient cluster, Plan plan, int exportEvery) {
    public static final String NEW = "when new";
    public static final String HISTORY = "as history";

    private static final int SAMPLED_PAIRS = 500;
    private static final int MIN_PARTS = 4;

    /** Files a window's counts and a sample of its accounts, which costs the cluster little. */
    public void sample(Plan.Window window, String source, Audit audit) throws InterruptedException {
        audit.add(new Claim.Counts(source, window.number(), cluster.awaitWindow(window.number())));
        // Half of the accounts are named by this window's links. The others are of any age, and some have not been seen
        // yet.
        List<String> accounts = new ArrayList<>();
        for (int i = 0; i < SAMPLED_PAIRS; i++) {
            long bits = Scramble.draw(window.number() ^ source.hashCode(), i);
            long link = window.traffic()
                    .link((int) Scramble.below(bits, window.traffic().links()));
            accounts.add(plan.account(i % 2 == 0 ? Link.src(link) : Link.dst(link)));
            accounts.add(plan.account(Scramble.below(bits, plan.traffic().indexLimit())));
        }
        for (Lookup lookup : cluster.lookUp(window.number(), accounts)) {
            audit.add(new Claim.Account(source, lookup));
        }
    }

    /** Records a sample of a window's results for the audit and, if the window is one of those chosen for export, all its labels. */
    public void examine(Plan.Window window, String source, Audit audit) throws InterruptedException {
        sample(window, source, audit);
        if (exported().contains(window)) {
            audit.add(new Claim.Labels(source, window.number(), export(window)));
        }
    }

    public void examineHistory(Audit audit) throws InterruptedException {
        for (Plan.Window window : plan.kept()) {
            examine(window, HISTORY, audit);
        }
    }

    public List<Plan.Window> exported() {
        List<Plan.Window> windows = plan.kept();
        List<Plan.Window> chosen = new ArrayList<>();
        for (int i = windows.size() - 1; i >= 0 && exportEvery > 0; i -= exportEvery) {
            chosen.addFirst(windows.get(i));
        }
        return chosen;
    }

    /** Exports all of a window's labels, in parts from all nodes, and returns a digest of them. */
    private Digest export(Plan.Window window) throws InterruptedException {
        int parts = Math.max(MIN_PARTS, cluster.nodes().count());
        Queue<Digest> digests = new ConcurrentLinkedQueue<>();
        try (Tasks tasks =
                new Tasks(Math.min(cluster.nodes().count(), Runtime.getRuntime().availableProcessors()))) {
            for (int part = 0; part < parts; part++) {
                LabelExport export = new LabelExport(window.number(), part, parts);
                tasks.start(() -> digests.add(digest(export)));
            }
            tasks.awaitAll();
        }
        return digests.stream().reduce(Digest.EMPTY, Digest::plus);
    }

    private Digest digest(LabelExport export) throws InterruptedException {
        return plan.spelling() == Spelling.INTEGER
                ? export.readBytes(cluster.nodes(), IntegerLabels::digest)
                : export.read(cluster.nodes(), rows -> rows.reduce(Digest.EMPTY, this::plusRow, Digest::plus));
    }

    private Digest plusRow(Digest digest, String row) {
        int comma = row.indexOf(',');
        try {
            return digest.plus(
                    plan.spelling().parse(row.substring(0, Math.max(0, comma))),
                    plan.spelling().parse(row.substring(comma + 1)));
        } catch (IllegalArgumentException e) {
            throw new WrongAnswer("an export holds a row that is not two of the ids sent: " + row);
        }
    }
}
