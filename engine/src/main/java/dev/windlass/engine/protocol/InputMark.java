package dev.windlass.engine.protocol;

/**
 * How much of one partition's input to a window its passes have taken. Part of the stored format.
 *
 * @param position of a record in the input journal; all earlier ones are taken
 * @param rows how many of that record's rows in the window are taken too
 * @param records how many that comes to
 */
public record InputMark(long window, long position, int rows, long records) {
    public static InputMark startOf(long window) {
        return new InputMark(window, 0, 0, 0);
    }
}
