package dev.windlass.kafka.sink;

import dev.windlass.kafka.sink.Failures.Halt;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A sink's progress, as it is stored: {@code windlass 2 CLUSTER_ID NEXT_WINDOW ACCOUNTS COMPONENTS RETRACTIONS ENDED_WINDOW OFFSET...}.
 * Format 1 stops after the retractions, and is read as having no offsets.
 */
record Progress(Written written, Ends ends) {
    String text() {
        return Stream.concat(
                        Stream.of(
                                written.next(),
                                written.accounts(),
                                written.components(),
                                written.retractions(),
                                ends.window()),
                        ends.offsets().stream())
                .map(String::valueOf)
                .collect(Collectors.joining(" ", "windlass 2 " + written.clusterId() + " ", ""));
    }

    static Progress parse(String text) {
        if (!text.matches("windlass (1 \\S+( -?[0-9]{1,18}){4}|2 \\S+( -?[0-9]{1,18}){6,}+)")) {
            throw new Halt("The sink's progress was written by another program, or by a newer Windlass");
        }
        String[] words = text.split(" ", -1);
        List<Long> numbers = Arrays.stream(words).skip(3).map(Long::valueOf).toList();
        return new Progress(
                new Written(words[2], numbers.get(0), numbers.get(1), numbers.get(2), numbers.get(3)),
                words[1].equals("1") ? Ends.UNKNOWN : new Ends(numbers.get(4), numbers.subList(5, numbers.size())));
    }
}
