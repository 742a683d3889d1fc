package dev.windlass.bench.profile;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Sorts a profile's stacks into stages, by their threads and the classes in them. */
public final class Stages {
    /** The first that fits takes a stack, so a stage that runs inside another comes before it. */
    private static final List<Rule> RULES = List.of(
            new Rule("compiling", "^\\[C\\d Compiler"),
            new Rule("collecting garbage", "^\\[(GC Thread|G1|VM Thread)"),
            new Rule(
                    "voters",
                    "^\\[(SyncThread|CommitProc|QuorumPeer|NIO|Learner|Sender-|ProcessThread|Follower|RequestThr|voter|Session|Snapshot)"),
            new Rule(
                    "catalog of ledgers",
                    "^\\[(metadata|ledger-repair|ledger-work|ledger-collect)|ledgers/Catalog|LedgerRecords|OwnedLedgers|Manifest"),
            new Rule("images", "ImageFile|replica/Images|DiskCopy"),
            new Rule("link store: merge", "AllSets\\.mergeSome"),
            new Rule("link store: attach, thin", "SetsLog|AllSets|sieveOfRuns"),
            new Rule("link store: add, sort", "engine/sets/|StoredSets|LinkKeeper"),
            new Rule("standby: index", "Replay\\..*KeyIndex"),
            new Rule("standby: the rest", "Replay\\.|replica/Standby|LedgerReader|JournalView"),
            new Rule("loop: index growth", "KeyIndex\\.catchUp"),
            new Rule("loop: index probes", "KeyIndex\\.insertKeysOf"),
            new Rule("loop: read rows, send on", "Intake\\.forward|HalfLinks\\.|WaitingLinks\\."),
            new Rule("loop: entry", "ContractionLoop\\.entry"),
            new Rule("loop: hook", "acceptProposals|EdgeRouter|Remainder|Solver"),
            new Rule("loop: jump", "answerJumps|PointerJumping"),
            new Rule("loop: attach, finish", "Attachment\\.[a-z]|ContractionLoop\\.finish"),
            new Rule(
                    "state journal",
                    "PartitionLoop\\.changes|LoopMemory\\.call.*StoredFormat\\.encode|StateLog|BatchRun\\.sync|ReplicaSpace\\.spill"),
            new Rule("input log", "InputLog|ingest/Part\\."),
            new Rule("preparing", "Preparer|InputShelf|Backlog|HeldPart"),
            new Rule("HTTP and decoding", "^\\[http"),
            new Rule("bookies", "^\\[(bookie-io|ledger-sync|ledger-check|Bookie)"),
            new Rule("ledger client", "(?i)^\\[bookkeeper|LedgerWriter"),
            new Rule("messages between nodes", "^\\[network|Courier|Gateway|exchange/|wire/Rpc"),
            new Rule("loop: the rest", "ContractionLoop|engine/loop/|BatchRun"),
            new Rule("coordination, timers, other", ""));

    private record Rule(String stage, Pattern stack) {
        Rule(String stage, String stack) {
            this(stage, Pattern.compile(stack));
        }
    }

    private Stages() {}

    /** Takes the lines of {@link Profiler#stop}, and returns every stage's share of the samples. */
    public static Map<String, Double> sharesOf(List<String> stacks) {
        Map<String, Double> shares = new LinkedHashMap<>();
        RULES.forEach(rule -> shares.put(rule.stage(), 0.0));
        double all = stacks.stream().mapToLong(Stages::samplesOf).sum();
        for (String stack : stacks) {
            Rule first = RULES.stream()
                    .filter(rule -> rule.stack().matcher(stack).find())
                    .findFirst()
                    .orElseThrow();
            shares.merge(first.stage(), samplesOf(stack) / all, Double::sum);
        }
        return shares;
    }

    private static long samplesOf(String stack) {
        return Long.parseLong(stack.substring(stack.lastIndexOf(' ') + 1));
    }
}
