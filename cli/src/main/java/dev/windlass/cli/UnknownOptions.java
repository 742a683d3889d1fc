package dev.windlass.cli;

import dev.windlass.files.LiteralIds;
import dev.windlass.text.Excerpts;
import java.util.List;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;

/**
 * Refuses an unknown option that the parser has taken for a value, such as a misspelt {@code --dry-run} after a list of ids. The
 * parser's own setting for this is not used, since it also refuses {@code --add=-x}, the only way to give an id that starts with a
 * dash.
 */
final class UnknownOptions {
    /** Matches an argument that looks like an option, with any kind of dash, since word processors turn hyphens into other dashes. */
    private static final Pattern LIKE_AN_OPTION = Pattern.compile("(?s)[\\p{Pd}\u2212]+\\p{L}.*|--\\S.*");

    private UnknownOptions() {}

    static void refuse(ParseResult parsed) {
        List<CommandLine> commands = parsed.asCommandLineList();
        for (String argument : parsed.originalArgs()) {
            if (argument.equals("--")) {
                return;
            }
            if (LIKE_AN_OPTION.matcher(argument).matches()
                    && !parsed.originalArgs().contains(LiteralIds.ALLOW_ID + "=" + argument)
                    && commands.stream().noneMatch(command -> isOption(argument, command.getCommandSpec()))) {
                throw new ParameterException(
                        commands.getLast(),
                        "Unknown option: " + Excerpts.quote(argument)
                                + ". If it is a value, join it to its option with =");
            }
        }
    }

    private static boolean isOption(String argument, CommandSpec command) {
        String name = argument.split("=", 2)[0];
        return command.optionsMap().containsKey(name)
                || command.negatedOptionsMap().containsKey(name);
    }
}
