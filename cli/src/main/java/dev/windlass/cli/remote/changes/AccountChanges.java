package dev.windlass.cli.remote.changes;

import dev.windlass.cli.remote.DashedIdOption;
import dev.windlass.cli.remote.IdArguments;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options {@code --add} and {@code --remove} of the commands that change a set of accounts: a list, or those with a tag. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class AccountChanges {
    @Option(
            names = "--add",
            paramLabel = "ID",
            arity = "1..*",
            preprocessor = DashedIdOption.class,
            converter = DashedIdOption.class,
            description = "Accounts to add.")
    List<String> added = new ArrayList<>();

    @Option(
            names = "--remove",
            paramLabel = "ID",
            arity = "1..*",
            preprocessor = DashedIdOption.class,
            converter = DashedIdOption.class,
            description = "Accounts to remove, after any are added.")
    List<String> removed = new ArrayList<>();

    @Mixin
    IdArguments ids;
}
