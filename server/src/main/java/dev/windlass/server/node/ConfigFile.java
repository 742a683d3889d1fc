package dev.windlass.server.node;

import dev.windlass.server.text.Excerpts;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Lets a file give values to the options that the command line leaves out. */
@SuppressWarnings("NullAway.Init") // Picocli sets the field.
final class ConfigFile {
    private static final String OPTION = "--config";

    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    @Option(
            names = OPTION,
            paramLabel = "FILE",
            description = "Reads options from lines such as 'window = 1m'. The command line wins.")
    void read(Path file) {
        Properties values;
        try {
            values = load(file);
        } catch (IOException | IllegalArgumentException e) {
            throw new ParameterException(command.commandLine(), "Cannot read " + file + ": " + e, e);
        }
        for (String name : values.stringPropertyNames()) {
            OptionSpec option = command.optionsMap().get("--" + name);
            if (option == null || option.usageHelp() || option.versionHelp() || OPTION.equals("--" + name)) {
                throw new ParameterException(
                        command.commandLine(), file + " sets " + Excerpts.quote(name) + ", which is no setting");
            }
            if (values.getProperty(name).isBlank()) {
                throw new ParameterException(command.commandLine(), file + " gives no value for " + name);
            }
        }
        command.defaultValueProvider(argument -> {
            String value = argument instanceof OptionSpec option
                    ? values.getProperty(option.longestName().substring(2))
                    : null;
            return value == null ? null : value.strip();
        });
    }

    static Properties load(Path file) throws IOException {
        Properties values = new Properties();
        try (Reader text = Files.newBufferedReader(file)) {
            values.load(text);
        }
        return values;
    }
}
