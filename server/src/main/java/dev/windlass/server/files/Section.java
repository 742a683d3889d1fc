package dev.windlass.server.files;

import dev.windlass.api.Rows;
import dev.windlass.server.CommandFailure;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What some lines of a file hold. One thread fills it, and another then tells the user, in the order of the file. */
final class Section {
    /** Something to tell about a row: why it is refused, or else that it is skipped as a comment but may be a link. */
    record Remark(long line, boolean refusal, String text) {}

    /** The lines from a row that could not be read to its end. It may only go on in the next section. */
    record Unfinished(Lines lines, CommandFailure failure) {}

    /** In the layout of {@link FileLinks}. */
    final Rows links = new Rows(FileLinks.WIDTH);

    final List<Remark> remarks = new ArrayList<>();
    long rows;
    long skipped;
    boolean warnsOfComment;

    @Nullable
    Unfinished unfinished;

    void refuse(long line, String detail) {
        remarks.add(new Remark(line, /* refusal= */ true, detail));
    }

    void warnOfComment(long line, String warning) {
        warnsOfComment = true;
        remarks.add(new Remark(line, /* refusal= */ false, warning));
    }
}
