package dev.windlass.files;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.windlass.text.CommandFailure;
import java.io.IOException;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A file that can be read in two ways stops with the cause and an option, and that option settles it. */
class TwoReadingsTest {
    /** A slash stands for a line end. Links are given by their accounts. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            1700000000 5 6/1700000020 6 7/1700000040 5 7 | --src and --dst   | --time 1                    | 5-6 6-7 5-7
            20 5 6/40 6 7                      | --src and --dst             | --src 2 --dst 3             | 5-6 6-7
            1700000000,4111111111,4012888888   | --src and --dst             | --time 1                    | 4111111111-4012888888
            0,1,x/1,1,y/2,0,y                  | --src and --dst             | --src 2 --dst 3             | 1-x 1-y 0-y
            t1,5,6,1700000000/t2,6,7,1700000020 | --src and --dst            | --src 2 --dst 3             | 5-6 6-7
            a,x,20,card/b,x,40,card            | --src and --dst             | --time-unit s               | a-x b-x
            a -> b/b -> c                      | --src and --dst             | --src 1 --dst 3             | a-b b-c
            1 2 3/2 3 1/3 1 2                  | --src and --dst             | --src 1 --dst 2             | 1-2 2-3 3-1
            1 2/2 3 4 5/3 1                    | adjacency list              | --src 1 --dst 2             | 1-2 3-1
            3 2/1 2 0.5/2 3 0.5                | --skip-lines N              | --skip-lines 1              | 1-2 2-3
            from,to/r1,5,6/r2,6,7              | 2 names for 3 values        | --skip-lines 1 --src 2 --dst 3 | 5-6 6-7
            id,account,sum,time/1,7,50,0       | --src and --dst             | --src 1 --dst 2             | 1-7
            user_id,card_id/1,2/2,1            | two kinds of id             | --dst-prefix c              | 1-c2 2-c1
            user_id,card_id/1,4/5,2            | two kinds of id             | --src-prefix u              | u1-4 u5-2
            user,device/A1,B1/B1,A2            | --src 1 --dst 2             | --src 1 --dst 2             | A1-B1 B1-A2
            `# a two-mode network/1 1/2 1`     | two kinds of id             | --src-prefix p              | p1-1 p2-1
            ann,bob/cy,di/from,to/ed,fay       | a title or a link           | --no-header                 | ann-bob cy-di from-to ed-fay
            buyer,seller/c:1,c:2               | a header or a link          | --header                    | c:1-c:2
            ann,bob,soon/cy,di,2024-01-01      | a header or a link          | --header                    | cy-di
            src,dst,n/1,2,9/n,dst,src/9,4,3    | line 3, 'n,dst,src', is another header | --skip-lines 2   | 3-4
            src,dst/1,2/Target,Source/4,3      | another header              | --skip-lines 2              | 3-4
            u1,u2,time/a,b,0/u2,u1,time/d,c,0  | another header              | --skip-lines 2              | d-c
            src,dst/1,2/#3,4                   | line 3, '#3,4', could be a comment | --comments           | 1-2
            src,dst/1,2/#3,4                   | a comment or a row          | --no-comments               | 1-2 #3-4
            (1, 2)/(2, 3)                      | brackets                    | --separator comma           | (1-2) (2-3)
            a;b,c;d/e;f,g;h                    | --separator                 | --separator comma           | a;b-c;d e;f-g;h
            src,dst/1,2/3,4.0                  | line 3: the id '4.0'        | --literal-ids               | 1-2 3-4.0
            src,dst/1.23457E+15,2              | reformatted                 | --literal-ids               | 1.23457E+15-2
            src;dst/1,2E+15;2                  | reformatted                 | --literal-ids               | 1,2E+15-2
            src,dst/1e+05,2                    | reformatted                 | --allow-id 1e+05            | 1e+05-2
            src;dst/1,000;2                    | reformatted                 | --literal-ids               | 1,000-2
            src,dst/1,\uff12                   | reformatted                 | --literal-ids               | 1-\uff12
            *Vertices 2/1 a/2 b/*Edges/1 2     | graph file                  | --skip-lines 4              | 1-2
            % by us/*Vertices 1/1 a/*Arcs/1 2  | graph file                  | --skip-lines 4              | 1-2
            nodes/1,a/2,b/edges/1,2            | graph file                  | --skip-lines 4              | 1-2
            Payments,May 2024/u,v/1,2          | a title or a link           | --skip-lines 1              | 1-2
            edge,edge/id_l,id_r/1,2            | a title or a link           | --skip-lines 1              | 1-2
            nodedef>name/a/edgedef>n1,n2/a,b   | graph file                  | --skip-lines 3              | a-b
            `1 a/2 b/#/1 2`                    | list of vertices            | --skip-lines 3              | 1-2
            src,dst,n/"a\\"",b,"c\\\\"            | --backslash-escapes         | --backslash-escapes         | a"-b
            buyer.id,seller.id/1,2             | a header or a link          | --header                    | 1-2
            acct_2023,acct_2024/acct_2023x,2   | a header or a link          | --header                    | acct_2023x-2
            :START_ID(A),:END_ID(B),time/1,1,0 | two kinds of id             | --src-prefix a              | a1-1
            V1,V2,V3/20,5,6/40,6,7             | --src and --dst             | --src V2 --dst V3           | 5-6 6-7
            account_id,counterparty_id,source,time/1,2,web,0/3,4,app,0 | --src and --dst | --src 1 --dst 2          | 1-2 3-4
            card_id,device_hash,target/c1,d1,0/c2,d2,0 | 'device_hash'       | --src 1 --dst 2             | c1-d1 c2-d2
            card_id,device_hash,source,target/c1,d1,web,0/c2,d2,app,0 | --src and --dst | --src 1 --dst 2  | c1-d1 c2-d2
            account_a,account_b,origin,destination/1,2,DE,US/2,3,US,DE | 'account_a' or 'account_b' | --src 1 --dst 2 | 1-2 2-3
            sender,counterparty,client/11,12,ios/13,14,ios | 'counterparty'  | --src 1 --dst 2             | 11-12 13-14
            sender_iban,receiver_iban,sender_name,receiver_name/D1,D2,Al,Bo | --src and --dst | --src 1 --dst 2 | D1-D2
            acct,peer,from,to/1,2,1700000000,1700000900 | --src and --dst    | --src 1 --dst 2             | 1-2
            sender,receiver,account,counterparty/A Lee,B Wu,1,2 | --src and --dst | --src 3 --dst 4        | 1-2
            customer_id,card_hash,ip/c1,h1,10.0.0.1 | 'card_hash'            | --src 1 --dst 2             | c1-h1
            account,amount,time/1,50,0/2,70,0  | --src and --dst             | --src 1 --dst 2             | 1-50 2-70
            txn_id,account_id,time/t1,7,0/t2,7,0 | --src and --dst           | --src 1 --dst 2             | t1-7 t2-7
            account_id,city,time/1,Oslo,0/2,Oslo,0 | --src and --dst         | --src 1 --dst 2             | 1-Oslo 2-Oslo
            src,dst,account_id,counterparty_id/DE,FR,11,12/FR,DE,12,13/DE,DE,13,11 | 'account_id' or 'counterparty_id' | --src 3 --dst 4 | 11-12 12-13 13-11
            DE,FR,11,12/FR,DE,12,13/DE,DE,13,11 | --src and --dst            | --src 3 --dst 4             | 11-12 12-13 13-11
            sender,receiver,dr,cr/B1,B2,11,12/B2,B1,12,13/B1,B1,13,11 | 'dr' or 'cr' | --src 3 --dst 4    | 11-12 12-13 13-11
            src,dst,src_type,dst_type/1,2,user,card/2,3,user,card | two kinds of id | --dst-prefix c      | 1-c2 2-c3
            from_id,from_type,to_id,to_type/1,new,2,new/3,new,2,old | two kinds of id | --src 1 --dst 3   | 1-2 3-2
            T1,11,0.5,12/T2,13,0.5,14          | --src and --dst             | --src 2 --dst 4             | 11-12 13-14
            T1,11,4045550123/T2,12,4045550124  | --src and --dst             | --src 2 --dst 3             | 11-4045550123 12-4045550124
            c1 c2 {'w': 1, 'k': 2}/c2 c3 {'w': 1, 'k': 2} | --separator space | --separator space          | c1-c2 c2-c3
            c1 c2 0,5/c2 c3 1,5                | --separator space           | --separator space           | c1-c2 c2-c3
            555 01 00,d1/555 01 01,d2          | --separator comma           | --separator comma           | 555 01 00-d1 555 01 01-d2
            a~b~2024-01-01 10:00/b~c~2024-01-01 11:00 | Convert it           | --separator space --src 1 --dst 2 | a~b~2024-01-01-10:00 b~c~2024-01-01-11:00
            src;dst;memo/1;2;"Thanks/2;3;x/3;4;27" | line 3, '2,3,x', could be a row | --no-quotes         | 1-2 2-3 3-4
            src;dst;memo/1;2;"/2;3;"           | --no-quotes                 | --quotes                    | 1-2
            src;dst;memo/1;2;"a" b             | --no-quotes                 | --no-quotes                 | 1-2
            ref,src,dst,note/a,1,2,x/#1,2,3,   | line 3, '#1,2,3', could be a comment | --no-comments      | 1-2 2-3
            ref,src,dst/a,1,2/# 12 rent,2,3    | a comment or a row          | --no-comments               | 1-2 2-3
            ref,src,dst/a,1,2/% of turnover,2,3 | a comment or a row         | --no-comments               | 1-2 2-3
            ref,src,dst/a,1,2/#,2,3            | a comment or a row          | --comments                  | 1-2
            src,dst,n/1,2,x/#3,4,              | a comment or a row          | --no-comments               | 1-2 #3-4
            c1,c2/src,dst,time/c3,c4,0         | a title or a link           | --skip-lines 1              | c3-c4
            6 3/1 2/3 4/5 6                    | count the accounts          | --skip-lines 1              | 1-2 3-4 5-6
            6 3/1 2/3 4/5 6                    | --no-header                 | --no-header                 | 6-3 1-2 3-4 5-6
            0,1/ann,bob/bob,cy                 | a header or a link          | --header                    | ann-bob bob-cy
            0,1,2/5,6,1700000000/6,7,1700000001 | a header or a link         | --skip-lines 1                 | 5-6 6-7
            Zahler,Empfaenger/ann,bob/bob,cy   | a header or a link          | --skip-lines 1              | ann-bob bob-cy
            src,dst/1,2/3,4/5,6/TRAILER,3      | a footer                    | --missing-id TRAILER        | 1-2 3-4 5-6
            1 2/3 4/5 6/3 rows                 | --allow-id rows             | --allow-id rows             | 1-2 3-4 5-6 3-rows
            1,2/3,-1/4,-1/5,-1/6,-1/7,-1       | a missing one               | --missing-id=-1             | 1-2
            1,2/3,-1/4,-1/5,-1/6,-1/7,-1       | --allow-id=-1               | --allow-id=-1               | 1-2 3--1 4--1 5--1 6--1 7--1
            {"src": 1, "dst": 2.0}             | reformatted                 | --literal-ids               | 1-2.0
            """)
    void stopsUntilAnOptionSettlesIt(String lines, String cause, String options, String links) throws IOException {
        String text = lines.replace('/', '\n');

        assertThatThrownBy(() -> Reading.of(text))
                .isInstanceOf(CommandFailure.class)
                .hasMessageContaining(cause);
        assertThat(Reading.of(text, options.split(" ", -1)).pairs()).isEqualTo(links);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            user_id,card_id/1,901/2,902        | 1-901 2-902
            user_id,card_id/u1,c1/u2,c1        | u1-c1 u2-c1
            node_1,node_2/1,2/2,3              | 1-2 2-3
            src_ip,dst_ip,time/a,b,0/b,c,0     | a-b b-c
            ,src,dst/0,5,6/1,6,7               | 5-6 6-7
            2024-01-01,5,6/2024-01-02,7,8      | 5-6 7-8
            5 6 0.5/7 8 NaN                    | 5-6 7-8
            1,2,0/2,3,60000                    | 1-2 2-3
            u,v/1,2/2,3                        | 1-2 2-3
            u,v/ann,bob/u,v/bob,cy             | ann-bob bob-cy
            u,v/x,y                            | u-v x-y
            v,u/1,2/2,3                        | 1-2 2-3
            Edges,/u,v/1,2/2,3                 | 1-2 2-3
            ann,bob/x,y/7,8                    | ann-bob x-y 7-8
            i,j/1,2/2,3                        | 1-2 2-3
            A1,A2/B1,B2                        | A1-A2 B1-B2
            name_l,name_r/ann,bob/bob,cy       | ann-bob bob-cy
            id_x,id_y,score/1,2,7/2,3,9        | 1-2 2-3
            protein1,protein2,n/1,2,7/2,3,9    | 1-2 2-3
            :START_ID(A),:END_ID(A)/1,2/2,3    | 1-2 2-3
            1 2/2 3/(2 rows)                   | 1-2 2-3
            1,2,0.5/2,3,/3,4,                  | 1-2 2-3 3-4
            % sym weighted/1 2 3/2 3 1/3 1 2   | 1-2 2-3 3-1
            txn_id,from,to,amount,memo/t1,1,2,5,rent/t2,2,3,7,car | 1-2 2-3
            payer,payee,payer_country,payee_country/1,2,DE,US/2,3,US,DE | 1-2 2-3
            sender,receiver,device_id,ip/1,2,d1,10.0.0.1 | 1-2
            account,device,__index_level_0__/c1,d1,17/c2,d2,40 | c1-d1 c2-d2
            customer_id,device_id,browser/c1,d1,edge/c2,d2,edge | c1-d1 c2-d2
            user1,user2,from,to/1,2,2024-01-01,2024-02-01 | 1-2
            ref,src,dst/a,1,2/# a note, with, commas | 1-2
            src,dst,memo/1,2,"Flat 1/Mill Lane, Leeds, UK" | 1-2
            from,to,nonce,gas/a1,a2,21,22/a2,a3,22,21/a4,a5,23,24 | a1-a2 a2-a3 a4-a5
            src,dst,src_type,dst_type/1,2,person,firm/2,3,firm,firm | 1-2 2-3
            src,dst,sent,received/a,b,11,12/b,a,12,13/a,a,13,11 | a-b b-a a-a
            account,merchant,time/1,Lidl,0/2,Lidl,0 | 1-Lidl 2-Lidl
            0,1/1,2/2,3                        | 0-1 1-2 2-3
            src,dst/1,2/3,4/5,6/7,cash         | 1-2 3-4 5-6 7-cash
            ann,bob,card/bob,cy,wire           | ann-bob bob-cy
            """)
    void oneReadingNeedsNoOption(String lines, String links) throws IOException {
        assertThat(Reading.of(lines.replace('/', '\n')).pairs()).isEqualTo(links);
    }

    @Test
    void aStraySeparatorShiftsNoIdsWhereTheLastColumnMayBeEmpty() throws IOException {
        Reading reading = Reading.of("amount,src,dst,note\n5,1,2,\n6,2,3,\n7,3,4,x\n1,500,7,8,\n9,4,5,,");

        assertThat(reading.pairs()).isEqualTo("1-2 2-3 3-4 4-5");
        assertThat(reading.told()).contains("line 5: invalid: it has 5 values where the table has 4");
        String padded = "src,dst,note\n1,2,x\n2,3,y\n3,4,z,";
        assertThat(Reading.of(padded).pairs()).isEqualTo("1-2 2-3");
        assertThat(Reading.of(padded, "--padded-rows").pairs()).isEqualTo("1-2 2-3 3-4");
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 100})
    void shiftedRowsAreRefusedAlsoIfTheyAreMostRows(int shifted) throws IOException {
        Reading reading = Reading.of("amount,src,dst,note\n5,1,2,\n6,2,3," + "\n1,500,7,8,".repeat(shifted));

        assertThat(reading.pairs()).isEqualTo("1-2 2-3");
    }

    @Test
    void shiftedRowsAreRefusedAlsoIfTwoLastColumnsAreEmpty() throws IOException {
        Reading reading = Reading.of("amount,src,dst,note,ref\n5,1,2,,\n6,2,3,," + "\n1,500,7,8,,".repeat(100));

        assertThat(reading.pairs()).isEqualTo("1-2 2-3");
    }

    @Test
    void shiftedRowsAreRefusedAlsoIfOnlyOneSoundRowEndsEmpty() throws IOException {
        Reading reading = Reading.of("amount,src,dst,note\n5,1,2,x\n6,2,3," + "\n1,500,7,8,".repeat(100));

        assertThat(reading.pairs()).isEqualTo("1-2 2-3");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100})
    void aShiftedRowIsRefusedAlsoIfItHasFewerValuesThanAnySoundOne(int otherShifted) throws IOException {
        Reading reading = Reading.of("amount,src,dst,note,ref\n5,1,2,rent,\n6,2,3,rent,\n1,500,7,8,,"
                + "\n1,500,7,8,rent,".repeat(otherShifted));

        assertThat(reading.pairs()).isEqualTo("1-2 2-3");
    }

    @Test
    void aPaddedFileThatCouldBeShiftedIsReadWithTheOption() throws IOException {
        String text = "src,dst,kind\n1,2," + "\n2,3,card,".repeat(100);

        assertThat(Reading.of(text).told()).contains("--padded-rows", "1 accepted");
        assertThat(Reading.of(text, "--padded-rows").links()).hasSize(101);
    }

    @Test
    void aFooterDoesNotMakePaddedRowsLookShifted() throws IOException {
        assertThat(Reading.of("src,dst,time\n1,2,5\n2,3,5\n3,4,5,\n4,5,5\nTotal,,")
                        .pairs())
                .isEqualTo("1-2 2-3 3-4 4-5");
    }

    @Test
    void ofAFieldInTwoSpellingsTheOneThatHttpTakesIsRead() throws IOException {
        Reading reading = Reading.of("""
                {"src": 1, "dst": 2, "note": "a", "Note": "b"}
                {"Src": 9, "src": 2, "dst": 3}
                {"src": 3, "Src": 9, "dst": 4}
                """);

        assertThat(reading.pairs()).isEqualTo("1-2 2-3 3-4");
    }

    @Test
    void aDeletionWithASpaceInItsQuotesAddsNoLink() throws IOException {
        assertThat(Reading.of("src,dst,op\n1,2,c\n2,3,c\n3,4,\" d\"").pairs()).isEqualTo("1-2 2-3");
    }

    @Test
    void theOptionForBackslashesLeavesJsonAlone() throws IOException {
        String line = "{\"src\": \"CORP\\\\nancy\", \"dst\": \"a\\\"b\"}";

        assertThat(Reading.of(line, "--backslash-escapes").pairs()).isEqualTo("CORP\\nancy-a\"b");
    }

    @Test
    void choosingColumnsByNameDoesNotSayThatCustomersAreDevices() throws IOException {
        String text = "customer_id,device_id,session\n1,2,s1\n2,3,s2";

        assertThatThrownBy(() -> Reading.of(text, "--src=customer_id", "--dst=device_id"))
                .hasMessageContainingAll("two kinds of id", "--src 1 --dst 2");
        assertThat(Reading.of(text, "--src=customer_id", "--dst=device_id", "--dst-prefix=d")
                        .pairs())
                .isEqualTo("1-d2 2-d3");
        assertThatThrownBy(
                        () -> Reading.of(text.replace("device", "terminal"), "--src=customer_id", "--dst=terminal_id"))
                .hasMessageContaining("two kinds of id");
        assertThat(Reading.of(text, "--src=1", "--dst=2").pairs()).isEqualTo("1-2 2-3");
        assertThat(Reading.of(text.replace("device_id", "payee"), "--src=customer_id", "--dst=payee")
                        .pairs())
                .isEqualTo("1-2 2-3");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            from_id,from_type,to_id,to_type | --src=from_id --dst=to_id
            from_id,from_type,to_id,to_type | --src-prefix=a --dst-prefix=b
            node1,type1,node2,type2         | --header
            src,src_label,dst,dst_label     | --header
            """)
    void anIdOfTwoTypesStopsUntilNumbersSayThatItIsOne(String header, String options) throws IOException {
        String text = header + "\n1,user,7,card\n2,user,7,device\n3,user,8,card";

        assertThatThrownBy(() -> Reading.of(text, options.split(" ", -1)))
                .hasMessageContainingAll("'7' has two types", "--src 1 --dst 3");
        assertThat(Reading.of(text, "--src=1", "--dst=3").pairs()).isEqualTo("1-7 2-7 3-8");
    }

    @Test
    void longFilesAreJudgedLikeShortOnes() throws IOException {
        Random random = new Random(1);
        IntFunction<String> pair = _ -> random.nextInt(75) + " " + random.nextInt(75);

        assertThatThrownBy(() -> Reading.of(rows(row -> 20 * row + " " + pair.apply(row))))
                .hasMessageContaining("--src");
        assertThatThrownBy(() -> Reading.of(rows(row -> row + " " + pair.apply(row))))
                .hasMessageContaining("--src");
        assertThat(Reading.of(rows(row -> pair.apply(row) + " " + random.nextInt(5)))
                        .links())
                .hasSize(5_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"buyer.id,seller.id", "t.a (key),t.b (key)", "@who,@whom"})
    void namesWithPunctuationAboveManyRowsAreAHeader(String header) throws IOException {
        assertThat(Reading.of(header + "\n" + rows(row -> row + "," + (900_000 + row)))
                        .links())
                .hasSize(5_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"Int64,Int64", "Paying account,Receiving account"})
    void aSecondRowOfNamesAboveManyNumbersStopsTheFile(String second) throws IOException {
        String text = "src,dst\n" + second + "\n" + rows(row -> row + "," + row);

        assertThatThrownBy(() -> Reading.of(text)).hasMessageContaining("more of a header", "--skip-lines 2");
        assertThat(Reading.of(text, "--skip-lines", "2").links()).hasSize(5_000);
        assertThat(Reading.of(text, "--header").links()).hasSize(5_001);
    }

    @ParameterizedTest
    @ValueSource(strings = {"string,string,timestamp", "Generated by,Looker,on Monday", "Rows,3,"})
    void aRowWithWordsForBothAnIdAndItsTimeIsNoLinkEvenWhereTimesDoNotMatter(String stray) throws IOException {
        Reading reading =
                Reading.of("src,dst,time\n1,2,1700000000\n" + stray + "\n2,3,soon\n3,ann,1700000001\n4,5,1700000002");

        assertThat(reading.pairs()).isEqualTo("1-2 2-3 3-ann 4-5");
        assertThat(reading.told()).contains("line 3: invalid: the time");
    }

    @Test
    void whatShowsOnlyAfterTheSampleStopsTheFileToo() {
        String start =
                "user_id,card_id\n" + rows(row -> row + "," + (900_000 + row)).repeat(20);

        assertThatThrownBy(() -> Reading.of(start + "7,8\n")).hasMessageContaining("--src-prefix");
        assertThatThrownBy(() -> Reading.of(start + "7,900001.0\n" + start))
                .hasMessageContaining("line 100002: the id");
        assertThatThrownBy(() -> Reading.of(start + "card_id,user_id\n")).hasMessageContaining("another header");
    }

    @Test
    void twoKindsOfTextIdsThatMeetOnlyAfterTheSampleStopTheFile() {
        String start = "customer,device\n" + rows(row -> "a" + row + ",b" + row);

        assertThatThrownBy(() -> Reading.of(start + "b7,b8\n")).hasMessageContaining("two kinds of id");
    }

    private static String rows(IntFunction<String> row) {
        return IntStream.range(0, 5_000).mapToObj(row).collect(joining("\n", "", "\n"));
    }
}
