package dev.windlass.cluster.ledgers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.cluster.ledgers.SealRule.Vote;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SealRuleTest {
    @ParameterizedTest
    @CsvSource({
        "DENIES_AFTER_A_START, true",
        "GONE, false",
        "DENIES_AFTER_A_START GONE, true",
        "DENIES LONG_SILENT, false",
        "DENIES_AFTER_A_START DENIES_AFTER_A_START DENIES_AFTER_A_START, true",
        "DENIES DENIES AWAITED, false",
        "DENIES DENIES_AFTER_A_START SILENT, true",
        "DENIES_AFTER_A_START DENIES_AFTER_A_START SILENT, false",
        "DENIES_AFTER_A_START DENIES_AFTER_A_START LONG_SILENT, true",
        "DENIES_AFTER_A_START GONE GONE, true",
        "DENIES GONE LONG_SILENT, false",
        "DENIES LONG_SILENT LONG_SILENT, false",
        "GONE GONE GONE, false"
    })
    void aLedgerEndsOnlyWhereNoCopyThatMayStillAnswerCouldKnowBetter(String votes, boolean ends) {
        assertThat(SealRule.mayEnd(Pattern.compile(" ")
                        .splitAsStream(votes)
                        .map(Vote::valueOf)
                        .toList()))
                .isEqualTo(ends);
    }
}
