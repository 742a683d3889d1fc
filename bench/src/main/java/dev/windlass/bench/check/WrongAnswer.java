package dev.windlass.bench.check;

/** Something that was claimed about a window is not so. */
public final class WrongAnswer extends RuntimeException {
    public WrongAnswer(String message) {
        super("WRONG ANSWER: " + message);
    }
}
