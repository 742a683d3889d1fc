package dev.windlass.server.resp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommandReaderTest {
    private final CommandReader reader = new CommandReader();

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 7, 100, 5_000, 100_000})
    void commandsAreTheSameHoweverTheirBytesAreCut(int mostAtOnce) throws CommandReader.Malformed {
        Random random = new Random(mostAtOnce);
        List<List<String>> sent = new ArrayList<>();
        StringBuilder bytes = new StringBuilder();
        for (int number = 0; number < 300; number++) {
            if (number % 50 == 0) {
                sent.add(List.of("PING"));
                bytes.append("\r\n*0\r\nPING\r\n");
            }
            sent.add(IntStream.range(0, 1 + random.nextInt(number % 10 == 0 ? 1_000 : 5))
                    .mapToObj(_ -> "a\r\n$*1".repeat(4).substring(random.nextInt(25)))
                    .toList());
            bytes.append(RespClient.spelled(sent.getLast()));
        }

        List<List<String>> read = new ArrayList<>();
        for (int from = 0, to; from < bytes.length(); from = to) {
            to = Math.min(bytes.length(), from + 1 + random.nextInt(mostAtOnce));
            append(bytes.substring(from, to));
            // Sometimes leave whole commands unread until more bytes have come, as a busy connection does.
            while ((to == bytes.length() || random.nextInt(20) > 0) && reader.next()) {
                read.add(IntStream.range(0, reader.count())
                        .mapToObj(reader::text)
                        .toList());
            }
            reader.trim();
        }

        assertThat(read).isEqualTo(sent);
        assertThat(reader.unreadBytes()).isZero();
        assertThat(reader.capacity()).isLessThanOrEqualTo(CommandReader.KEPT_BYTES);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "GET / HTTP/1.1\r\n",
                "POST /v1/links",
                "*-1\r\n",
                "*x\r\n",
                "*\r\n",
                "*1\n$4",
                "*1\r\n:1\r\n",
                "*1\r\n$-1\r\n",
                "*1\r\n$2\r\nabc\r\n",
                "*99999999999999999999",
                "*999999999\r\n",
                "*2\r\n$3\r\nGET\r\n$1048576\r\n",
                "*1\r\n$0000000000000000000"
            })
    void bytesThatAreNoCommandAreRefusedWithoutWaitingForMore(String bytes) {
        append(bytes);

        assertThatThrownBy(reader::next).isInstanceOf(CommandReader.Malformed.class);
    }

    @Test
    void aCommandOfManyShortStringsHasTheSameLimit() {
        append("*200000\r\n" + "$0\r\n\r\n".repeat(199_999));

        assertThatThrownBy(reader::next).hasMessageContaining("1 MiB");
    }

    private void append(String bytes) {
        reader.append(Unpooled.wrappedBuffer(bytes.getBytes(ISO_8859_1)));
    }
}
