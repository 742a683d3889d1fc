package dev.windlass.cli.remote.changes;

import dev.windlass.cli.remote.DashedIdOption;
import dev.windlass.cli.remote.IdArguments;
import dev.windlass.cli.remote.RemoteCommand;
import dev.windlass.client.Tag;
import dev.windlass.client.WindlassClient;
import dev.windlass.text.CommandFailure;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "tag", description = "Give accounts a tag, such as fraud, or take it away.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class TagCommand extends RemoteCommand {
    @Parameters(paramLabel = "NAME", description = "The tag: 1 to 64 letters, digits, - and _.")
    private String name;

    @Option(
            names = "--add",
            paramLabel = "ID",
            arity = "1..*",
            preprocessor = DashedIdOption.class,
            converter = DashedIdOption.class,
            description = "Accounts that get the tag.")
    private List<String> added = new ArrayList<>();

    @Option(
            names = "--remove",
            paramLabel = "ID",
            arity = "1..*",
            preprocessor = DashedIdOption.class,
            converter = DashedIdOption.class,
            description = "Accounts that lose it, after those are added.")
    private List<String> removed = new ArrayList<>();

    @Mixin
    private IdArguments ids;

    @Override
    protected int run(WindlassClient client) {
        if (added.isEmpty() && removed.isEmpty()) {
            throw new CommandFailure(
                    "Give --add or --remove. 'windlass top --by tag:NAME' and 'windlass members --tag NAME' read a tag");
        }
        ids.requireAccounts(added, client);
        ids.requireUndamaged(removed, client);
        Tag tag = client.tag(name);
        long window = added.isEmpty() ? 0 : tag.add(added);
        window = removed.isEmpty() ? window : tag.remove(removed);
        System.out.println("The change shows from window " + window + " on");
        return 0;
    }
}
