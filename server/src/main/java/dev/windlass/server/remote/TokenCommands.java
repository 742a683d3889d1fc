package dev.windlass.server.remote;

import dev.windlass.client.Token;
import dev.windlass.client.WindlassClient;
import java.time.Instant;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that manage a secured cluster's tokens. */
@Command(
        name = "token",
        description = "Create, list or revoke tokens.",
        subcommands = {TokenCommands.Create.class, TokenCommands.ListAll.class, TokenCommands.Revoke.class})
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class TokenCommands {
    private TokenCommands() {}

    @Command(name = "create", description = "Create a token and print its secret, which cannot be shown again.")
    static final class Create extends RemoteCommand {
        @Parameters(paramLabel = "NAME", description = "Who will use it. The audit log shows this name.")
        private String name;

        @Option(
                names = "--roles",
                required = true,
                split = ",",
                paramLabel = "ROLE",
                description = "read, ingest or admin.")
        private List<String> roles;

        @Override
        int run(WindlassClient client) {
            System.out.println(client.tokens().create(name, roles));
            return 0;
        }
    }

    @Command(name = "list", description = "Print each token's name, roles and time of creation.")
    static final class ListAll extends RemoteCommand {
        @Override
        int run(WindlassClient client) {
            for (Token token : client.tokens().list()) {
                System.out.printf(
                        "%-24s %-18s %s%n",
                        token.name(), String.join(",", token.roles()), Instant.ofEpochMilli(token.createdAt()));
            }
            return 0;
        }
    }

    @Command(name = "revoke", description = "Revoke a token.")
    static final class Revoke extends RemoteCommand {
        @Parameters(paramLabel = "NAME")
        private String name;

        @Override
        int run(WindlassClient client) {
            long seconds = client.tokens().revoke(name).toSeconds();
            err().printf("Within %d s, no node will accept %s.%n", seconds, name);
            return 0;
        }
    }
}
