package dev.windlass.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AllowedIdsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1,70001/3,-1/4,-1/5,-1/6,-1/7,-1 | -1    | a missing one
            70001,70002/70003,0/70004,0/70005,0/70006,0/70007,0 | 0 | a missing one
            1,2/3,"[1,2]"/5,6                | [1,2] | a list of ids
            1,2/3,4/5,6/3,rows               | rows  | a footer
            """)
    void anIdIsAllowedWithItsOwnPrefixOnly(String rows, String id, String cause) throws IOException {
        String text = "src,dst\n" + rows.replace('/', '\n');

        assertThatThrownBy(() -> Reading.of(text, "--src-prefix=user:", "--dst-prefix=card:", "--allow-id=user:" + id))
                .hasMessageContaining(cause);
        assertThat(Reading.of(text, "--src-prefix=user:", "--dst-prefix=card:", "--allow-id=card:" + id)
                        .pairs())
                .contains("-card:" + id);
    }
}
