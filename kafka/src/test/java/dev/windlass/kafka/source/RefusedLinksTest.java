package dev.windlass.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.windlass.kafka.source.parsing.RecordParser;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

class RefusedLinksTest extends SourceFixture {
    @Test
    void aLinkThatTheParserRefusesGivesItsRecordAPartialLetter() throws Exception {
        tagParser = record -> new RecordParser.Links(parse(record.value(), 0L), "card 'null' is a placeholder");
        producer.send(new ProducerRecord<>(topic, 0, null, link(7, 0))).get();

        readUpTo(1);

        assertThat(cluster.accepted()).containsExactly("7");
        var letter = letters(1).getFirst();
        assertThat(header(letter, "reason")).isEqualTo("partial");
        assertThat(header(letter, "detail")).contains("other links count", "card 'null'");
    }
}
