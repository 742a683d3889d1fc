package dev.windlass.cli.remote.changes;

import dev.windlass.cli.remote.RemoteCommand;
import dev.windlass.client.Tag;
import dev.windlass.client.WindlassClient;
import dev.windlass.text.CommandFailure;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "tag", description = "Give accounts a tag, such as fraud, or take it away.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class TagCommand extends RemoteCommand {
    @Parameters(paramLabel = "NAME", description = "The tag: 1 to 64 letters, digits, - and _.")
    private String name;

    @Mixin
    private AccountChanges changes;

    @Override
    protected int run(WindlassClient client) {
        if (changes.added.isEmpty() && changes.removed.isEmpty()) {
            throw new CommandFailure(
                    "Give --add or --remove. 'windlass top --by tag:NAME' and 'windlass members --tag NAME' read a tag");
        }
        changes.ids.requireAccounts(changes.added, client);
        changes.ids.requireUndamaged(changes.removed, client);
        Tag tag = client.tag(name);
        long window = changes.added.isEmpty() ? 0 : tag.add(changes.added);
        window = changes.removed.isEmpty() ? window : tag.remove(changes.removed);
        System.out.println("The change shows from window " + window + " on");
        return 0;
    }
}
