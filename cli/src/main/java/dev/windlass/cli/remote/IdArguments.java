package dev.windlass.cli.remote;

import dev.windlass.client.WindlassClient;
import dev.windlass.client.WindlassException;
import dev.windlass.client.WindowReader;
import dev.windlass.components.link.AccountId;
import dev.windlass.files.LiteralIds;
import dev.windlass.text.CommandFailure;
import dev.windlass.text.Doubt;
import dev.windlass.text.Excerpts;
import java.net.HttpURLConnection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import picocli.CommandLine.Mixin;

/**
 * Checks the ids among a command's arguments for damage, such as stray quotes, before the command changes anything.
 * With a damaged id it would succeed and do nothing. An id that the cluster already has passes, however it looks,
 * so every stored id can be named.
 */
public final class IdArguments {
    /** Matches an id that looks like the remains of a list that was split in the wrong places, or not at all. */
    private static final Pattern BADLY_SPLIT = Pattern.compile("[\r\n,;]|^\\h|\\h$|^\".*\"$");

    @Mixin
    private LiteralIds literal = new LiteralIds();

    /** Checks the ids of accounts that are to get something, such as a tag. */
    public void requireAccounts(List<String> ids, WindlassClient client) {
        require(ids, /* takesPlaceholders= */ false, client, List::of);
    }

    /**
     * Checks the ids of accounts that are read, retracted or denied. Placeholders such as {@code null} pass, since
     * those may well be meant.
     */
    public void requireUndamaged(List<String> ids, WindlassClient client) {
        requireUndamaged(ids, client, List::of);
    }

    /** Like the method above, but ids that are in {@code listed} pass too. */
    public void requireUndamaged(List<String> ids, WindlassClient client, Supplier<List<String>> listed) {
        require(ids, /* takesPlaceholders= */ true, client, listed);
    }

    public void requirePrefixes(List<String> prefixes, Supplier<List<String>> listed) {
        Map<String, String> problems = new LinkedHashMap<>();
        prefixes.stream()
                .filter(prefix -> !literal.include(prefix) && Doubt.hasInvisiblePart(prefix))
                .forEach(prefix -> problems.put(prefix, Doubt.INVISIBLE.problem()));
        prefixes.stream()
                .filter(prefix -> !literal.include(prefix) && prefix.contains("*"))
                .forEach(prefix -> problems.put(prefix, "has a star, which a prefix does not need"));
        excuse(problems, listed);
        refuseFirst(problems);
    }

    public static List<String> seenIn(WindowReader window, List<String> ids) {
        return window.lookup(ids).stream()
                .filter(found -> found.size() > 0)
                .map(found -> found.account())
                .toList();
    }

    private void require(
            List<String> ids, boolean takesPlaceholders, WindlassClient client, Supplier<List<String>> listed) {
        Map<String, String> problems = new LinkedHashMap<>();
        for (String id : ids) {
            CommandFailure.onBadInput(() -> AccountId.parse(id));
            if (!literal.include(id)) {
                problemOf(id, takesPlaceholders).ifPresent(problem -> problems.put(id, problem));
            }
        }
        excuse(problems, listed);
        excuse(problems, () -> seenIn(client.latest(), List.copyOf(problems.keySet())));
        refuseFirst(problems);
    }

    private static Optional<String> problemOf(String id, boolean takesPlaceholders) {
        Optional<Doubt> doubt = Doubt.hasInvisiblePart(id) ? Optional.of(Doubt.INVISIBLE) : Doubt.about(id);
        return doubt.filter(found -> !found.isPlaceholder() || !takesPlaceholders)
                .map(Doubt::problem)
                .or(() -> Optional.of("looks like a badly split list")
                        .filter(_ -> BADLY_SPLIT.matcher(id).find()));
    }

    private static void excuse(Map<String, String> problems, Supplier<List<String>> stored) {
        try {
            if (!problems.isEmpty()) {
                stored.get().forEach(problems::remove);
            }
        } catch (WindlassException e) {
            // The ids stay refused if the cluster cannot confirm them: the token may not read, or nothing is published
            // yet.
            if (e.status() != HttpURLConnection.HTTP_FORBIDDEN && e.status() != HttpURLConnection.HTTP_NOT_FOUND) {
                throw e;
            }
        }
    }

    private static void refuseFirst(Map<String, String> problems) {
        problems.forEach((id, problem) -> {
            throw new CommandFailure(
                    "%s %s, and was not found in the cluster, so nothing was done. If it is meant as it is spelled, add --literal-ids"
                            .formatted(Excerpts.quote(id), problem));
        });
    }
}
