package dev.windlass.files;

import dev.windlass.text.CommandFailure;
import org.jspecify.annotations.Nullable;

/** {@code --time-unit} holds for all files. This stops a command in which it is meant for one, and would move another's times by decades. */
final class TimeUnits {
    private @Nullable String fitting;
    private @Nullable String unfitting;

    void add(String file, Layout layout, Columns columns) {
        TimeScale given = layout.options().timeScale;
        int column = columns.of(Role.TIME);
        if (given == null || column == Columns.NONE || !columns.holdsNumbers(column)) {
            return;
        }
        if (layout.body().mostly(column, time -> isLikelyInAnotherUnit(time, given))) {
            unfitting = file;
        } else {
            fitting = file;
        }
        if (fitting != null && unfitting != null) {
            throw new CommandFailure(
                    "--time-unit may suit %s, but the times of %s look like another unit. Convert one of them, or send them apart"
                            .formatted(fitting, unfitting));
        }
    }

    private static boolean isLikelyInAnotherUnit(String time, TimeScale given) {
        String whole = time.split("[.,]", 2)[0];
        return whole.matches("[1-9][0-9]{0,17}|1[0-9]{18}")
                && TimeScale.ofLikelyTime(Long.parseLong(whole))
                        .filter(unit -> unit != given)
                        .isPresent();
    }
}
