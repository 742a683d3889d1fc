package dev.windlass.checker.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ListedTest {
    private final IntPredicate denied = Listed.deniedBy(Set.of(1));

    @Test
    void aGroupDeniesItsAccountsAndThoseWithItsPrefixes() {
        int integer = IntStream.iterate(1_000_000, account -> account + 1)
                .filter(account -> Accounts.id(account).startsWith("101"))
                .findFirst()
                .orElseThrow();

        assertThat(Listed.group(1)).allMatch(denied::test);
        assertThat(denied).accepts(integer, Accounts.number("card:1015"));
    }

    @Test
    void itDeniesNoOthers() {
        assertThat(denied).rejects(Listed.group(2).getFirst(), Accounts.number("card:1023"));
        assertThat(Listed.deniedBy(Set.of())).rejects(Listed.group(1).getFirst(), Accounts.number("card:1015"));
    }
}
