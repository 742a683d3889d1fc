package dev.windlass.api.keyed;

/** A handle that one loop has given out. It is numbered among those of its kind, so that using it is an array access. */
abstract class Part {
    private final Blueprint<?, ?> loop;
    private final int number;

    Part(Blueprint<?, ?> loop, int number) {
        this.loop = loop;
        this.number = number;
    }

    final int numberIn(Blueprint<?, ?> user) {
        if (user != loop) {
            throw new IllegalArgumentException(
                    "Messages, state and totals can be used only by the loop that made them");
        }
        return number;
    }
}
