package dev.windlass.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine.ParseResult;

class UnknownOptionsTest {
    @ParameterizedTest
    @CsvSource({
        "retract --account a, --preview",
        "retract --account a, -n",
        "retract --account a, --before=5",
        "retract --account a, \u2014deny",
        "retract --link a, --preview",
        "retract --link a, --dry-run",
        "retract --seen-to 5 --reason, --dry-run",
        "tag t --add a, --delete",
        "deny-list --add-prefix a, --allow",
        "watchlist w --remove a, --force",
        "members a --tag, --all",
        "token create t --roles, --admin",
        "account a, -hub"
    })
    void anUnknownOptionIsNoValue(String command, String unknown) {
        CommandRun run = CommandRun.of((command + " " + unknown + " --url no:cluster").split(" ", -1));

        assertThat(run.exitCode()).isEqualTo(2);
        assertThat(run.err()).contains("'" + unknown + "'");
    }

    @ParameterizedTest
    @CsvSource({
        "tag t --add a -5 -, --add, a -5 -",
        "tag t --add=-x b --add=--url --add=-hub, --add, -x b --url -hub",
        "retract --link=-x -y --allow-id=-y, --link, -x -y"
    })
    void anIdMayBeginWithAMinusSign(String command, String option, String ids) {
        ParseResult parsed = Main.commandLine().parseArgs(command.split(" ", -1));

        UnknownOptions.refuse(parsed);

        assertThat(parsed.subcommand().matchedOptionValue(option, List.<String>of()))
                .containsExactly(ids.split(" ", -1));
    }
}
