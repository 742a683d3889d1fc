package dev.windlass.checker.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AccountsTest {
    @Test
    void everyIdLeadsBackToItsAccount() {
        for (int account = 0; account < 10_000; account++) {
            assertThat(Accounts.number(Accounts.id(account))).isEqualTo(account);
            assertThat(Accounts.isText(Accounts.withIntegerId(account))).isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "00", "8", "card:007", "card:0", "card:-1", " 7"})
    void anIdThatWasNeverSentIsForeign(String id) {
        assertThat(Accounts.number(id)).isEqualTo(Accounts.FOREIGN);
    }

    @ParameterizedTest
    @CsvSource({"-9223372036854775808,-1", "-1,0", "0,7", "9223372036854775807,+7", "007,9223372036854775808", "～,😀"})
    void integersComeFirstByValueAndThenTextByItsBytes(String smaller, String greater) {
        int a = Accounts.number(smaller);
        int b = Accounts.number(greater);
        assertThat(Accounts.id(Accounts.smaller(a, b))).isEqualTo(smaller);
        assertThat(Accounts.id(Accounts.smaller(b, a))).isEqualTo(smaller);
    }
}
