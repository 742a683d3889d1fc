package dev.windlass.cli.remote.operations;

import dev.windlass.cli.remote.RemoteCommand;
import dev.windlass.client.WindlassClient;
import picocli.CommandLine.Command;

/** The commands that stop a cluster's job and let it go on. */
public final class JobCommands {
    private JobCommands() {}

    @Command(name = "cancel", description = "Drop the running window and start no other. Input is still accepted.")
    public static final class Cancel extends RemoteCommand {
        @Override
        protected int run(WindlassClient client) {
            client.job().cancel();
            return 0;
        }
    }

    @Command(name = "resume", description = "Let a cancelled job go on from the last published window.")
    public static final class Resume extends RemoteCommand {
        @Override
        protected int run(WindlassClient client) {
            client.job().resume();
            return 0;
        }
    }
}
