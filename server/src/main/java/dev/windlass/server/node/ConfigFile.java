package dev.windlass.server.node;

import static java.util.Objects.requireNonNullElse;

import dev.windlass.text.Excerpts;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Stack;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.IParameterConsumer;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** Lets a file give values to the options that the command line leaves out. */
final class ConfigFile {
    private static final String OPTION = "--config";

    @Option(
            names = OPTION,
            paramLabel = "FILE",
            parameterConsumer = Loader.class,
            description = "Reads options from lines such as 'window = 1m'. The command line wins.")
    @Nullable
    Path file;

    /** Returns all values of each name, in their order. */
    static Map<String, List<String>> load(Path file) throws IOException {
        Map<String, List<String>> values = new LinkedHashMap<>();
        try (Reader text = Files.newBufferedReader(file)) {
            new Properties() {
                @Override
                public synchronized Object put(Object name, Object value) {
                    return values.computeIfAbsent((String) name, _ -> new ArrayList<>())
                            .add(((String) value).strip());
                }
            }.load(text);
        }
        return values;
    }

    static final class Loader implements IParameterConsumer {
        @Override
        @SuppressWarnings("JdkObsolete") // Picocli chose the stack.
        public void consumeParameters(Stack<String> arguments, ArgSpec config, CommandSpec command) {
            if (arguments.isEmpty() || config.getValue() != null) {
                throw new ParameterException(command.commandLine(), OPTION + " takes one file");
            }
            Path file = Path.of(arguments.pop());
            config.setValue(file);
            Map<OptionSpec, String> defaults = new HashMap<>();
            try {
                load(file).forEach((name, values) -> {
                    OptionSpec option = optionFor(name, values, command);
                    if (option.typeInfo().isMap()) {
                        // A default is one entry, and any entry on the command line would replace it.
                        Map<?, ?> given = requireNonNullElse(option.getValue(), Map.of());
                        values.reversed().stream()
                                .filter(entry -> !given.containsKey(entry.split("=", 2)[0]))
                                .forEach(entry -> arguments.push("--" + name + "=" + entry));
                    } else {
                        defaults.put(option, String.join(",", values));
                    }
                });
            } catch (IOException | IllegalArgumentException e) {
                String cause = e instanceof IOException ? e.toString() : e.getMessage();
                throw new ParameterException(command.commandLine(), "Cannot read " + file + ": " + cause, e);
            }
            command.defaultValueProvider(defaults::get);
        }

        private static OptionSpec optionFor(String name, List<String> values, CommandSpec command) {
            OptionSpec option = command.optionsMap().get("--" + name);
            if (option == null || option.usageHelp() || option.versionHelp() || OPTION.equals("--" + name)) {
                throw new IllegalArgumentException("it sets " + Excerpts.quote(name) + ", which is no setting");
            }
            if (values.contains("")) {
                throw new IllegalArgumentException("it gives no value for " + name);
            }
            if (values.size() > 1
                    && !option.typeInfo().isMap()
                    && !option.splitRegex().equals(",")) {
                throw new IllegalArgumentException("it sets " + name + " more than once");
            }
            return option;
        }
    }
}
