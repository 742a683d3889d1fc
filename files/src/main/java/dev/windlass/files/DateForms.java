package dev.windlass.files;

import dev.windlass.text.CommandFailure;
import org.jspecify.annotations.Nullable;

/** Compares the dates of one command's files, since {@code --date-order} may be meant for only some of them. */
final class DateForms {
    private final TimeUnits units = new TimeUnits();
    private @Nullable String turned;
    private @Nullable String other;

    /** @throws CommandFailure if the option turns one file's 25-Jan-24 round, and another file may be its reason */
    void add(String file, Layout layout, Columns columns, TimeColumn times) {
        units.add(file, layout, columns);
        if (!times.needsDates) {
            return;
        }
        if (times.putsYearBeforeNamedMonth()) {
            turned = file;
        } else {
            other = file;
        }
        if (turned != null && other != null) {
            throw new CommandFailure(
                    "--date-order ymd would read dates such as 25-Jan-24 in %s with the year first,".formatted(turned)
                            + " but may be meant only for %s. Read the first on its own, or write its years with four digits"
                                    .formatted(other));
        }
    }
}
