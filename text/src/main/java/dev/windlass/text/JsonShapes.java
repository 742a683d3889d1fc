package dev.windlass.text;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The {@linkplain JsonShape shapes} of the first lines of a text, each with the places of the fields that its reader wants. */
public final class JsonShapes {
    public static final int ABSENT = -1;

    /** Bounds what a text costs whose lines all differ. */
    private static final int MAX_LESSONS = 8;

    /** A line's shape, and where the line ends. It is reused for the next line of that shape. */
    public static final class Match {
        private final JsonShape shape;
        private final int[] wanted;
        private final Marking[] markings;
        private int end;

        private Match(JsonShape shape, int[] wanted) {
            this.shape = shape;
            this.wanted = wanted;
            List<String> names = shape.names();
            this.markings = IntStream.range(0, names.size())
                    .filter(field -> Deletions.markOf(names.get(field)) != null)
                    .mapToObj(field -> new Marking(field, Objects.requireNonNull(Deletions.markOf(names.get(field)))))
                    .toArray(Marking[]::new);
        }

        public JsonShape values() {
            return shape;
        }

        /** Returns the line's field for one of the wanted names, or {@link #ABSENT}. */
        public int fieldOf(int wantedName) {
            return wanted[wantedName];
        }

        public int end() {
            return end;
        }

        private boolean isDeletion() {
            for (Marking marking : markings) {
                if (marking.mark().refusalOf("", shape.text(marking.field())).isPresent()) {
                    return true;
                }
            }
            return false;
        }
    }

    private record Marking(int field, Deletions.Mark mark) {}

    private final List<String> wantedNames;
    private final List<Match> known = new ArrayList<>();
    private int lessons;

    public JsonShapes(List<String> wantedNames) {
        this.wantedNames = wantedNames;
    }

    /** Takes a line that a parser has accepted. One that spells a wanted name in another case is passed over, since readers differ on that. */
    public void learn(byte[] text, int start, int end) {
        if (lessons < MAX_LESSONS) {
            lessons++;
            JsonShape.of(text, start, end)
                    .filter(shape -> shape.names().stream().noneMatch(this::isInOtherCase))
                    .ifPresent(shape -> known.add(new Match(
                            shape,
                            wantedNames.stream()
                                    .mapToInt(shape.names()::indexOf)
                                    .toArray())));
        }
    }

    /** Returns null if the line at a position needs a parser, as one does that may be a {@linkplain Deletions deletion}. */
    public @Nullable Match match(byte[] text, int start) {
        for (Match match : known) {
            match.end = match.shape.match(text, start);
            if (match.end != JsonShape.NO_MATCH) {
                return match.isDeletion() ? null : match;
            }
        }
        return null;
    }

    private boolean isInOtherCase(String name) {
        return wantedNames.stream().anyMatch(wanted -> wanted.equalsIgnoreCase(name) && !wanted.equals(name));
    }
}
