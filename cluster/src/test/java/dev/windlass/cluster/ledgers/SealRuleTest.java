package dev.windlass.cluster.ledgers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.cluster.ledgers.SealRule.Receipt;
import dev.windlass.cluster.ledgers.SealRule.Vote;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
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
        assertThat(SealRule.mayEnd(
                        Pattern.compile(" ")
                                .splitAsStream(votes)
                                .map(Vote::valueOf)
                                .toList(),
                        Receipt.DENIED,
                        false))
                .isEqualTo(ends);
    }

    /** Each row lists all that may be known of a receipt for the votes to end a ledger, beside two spare nodes. */
    @ParameterizedTest
    @CsvSource({
        "DENIES DENIES DENIES, WITHDRAWN DENIED NO_NOTARY LONG_SILENT SILENT",
        "DENIES SILENT SILENT, DENIED NO_NOTARY LONG_SILENT SILENT",
        "DENIES_AFTER_A_START DENIES_AFTER_A_START DENIES_AFTER_A_START, WITHDRAWN DENIED NO_NOTARY LONG_SILENT",
        "DENIES_AFTER_A_START DENIES_AFTER_A_START GONE, WITHDRAWN DENIED NO_NOTARY LONG_SILENT",
        "DENIES_AFTER_A_START DENIES_AFTER_A_START LONG_SILENT, DENIED LONG_SILENT",
        "DENIES_AFTER_A_START DENIES_AFTER_A_START SILENT, ''",
        "DENIES_AFTER_A_START LONG_SILENT LONG_SILENT, ''",
        "DENIES DENIES AWAITED, ''"
    })
    void theLessTheCopiesKnowTheMoreTheNotaryCounts(String votes, String receipts) {
        List<Vote> cast =
                Pattern.compile(" ").splitAsStream(votes).map(Vote::valueOf).toList();

        assertThat(Arrays.stream(Receipt.values())
                        .filter(receipt -> SealRule.mayEnd(cast, receipt, true))
                        .map(Receipt::name)
                        .collect(Collectors.joining(" ")))
                .isEqualTo(receipts);
    }
}
