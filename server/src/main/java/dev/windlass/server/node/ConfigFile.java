package dev.windlass.server.node;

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

    /**
     * The one list option that the command line replaces whole, since its order gives the nodes their ids. To any
     * other list, the command line adds.
     */
    private static final String WHOLE_LIST = "nodes";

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
            if (arguments.isEmpty() || arguments.stream().anyMatch(word -> (word + "=").startsWith(OPTION + "="))) {
                throw new ParameterException(command.commandLine(), OPTION + " takes one file");
            }
            Path file = Path.of(arguments.pop());
            int end = arguments.lastIndexOf("--") + 1;
            if (end < arguments.size()) {
                // Move the file's option to the end, so that it is read once all that the command line gives is known.
                arguments.add(end, OPTION + "=" + file);
                return;
            }
            config.setValue(file);
            Map<OptionSpec, String> defaults = new HashMap<>();
            try {
                load(file).forEach((name, values) -> {
                    OptionSpec option = optionFor(name, values, command);
                    if (option.isMultiValue() && !name.equals(WHOLE_LIST)) {
                        // Add a list's values as arguments. A picocli default is only one entry, and any entry on the
                        // command line would replace it.
                        values.reversed().stream()
                                .filter(entry -> !isReplaced(option, entry))
                                .forEach(entry -> arguments.push("--" + name + "=" + entry));
                    } else if (defaults.put(option, valueOf(name, String.join(",", values), command)) != null) {
                        throw new IllegalArgumentException("it sets " + option.longestName() + " more than once");
                    }
                });
            } catch (IOException | IllegalArgumentException e) {
                String cause = e instanceof IOException ? e.toString() : e.getMessage();
                throw new ParameterException(command.commandLine(), "Cannot read " + file + ": " + cause, e);
            }
            command.defaultValueProvider(defaults::get);
        }

        private static String valueOf(String name, String text, CommandSpec command) {
            if (!command.negatedOptionsMap().containsKey("--" + name)) {
                return text;
            }
            return switch (text) {
                case "true" -> "false";
                case "false" -> "true";
                default -> throw new IllegalArgumentException(name + " takes true or false");
            };
        }

        private static boolean isReplaced(OptionSpec option, String entry) {
            return switch (option.<Object>getValue()) {
                case Map<?, ?> given -> given.containsKey(entry.split("=", 2)[0]);
                case List<?> given
                when option.longestName().equals(ExpiryOptions.NAME) ->
                    given.stream().anyMatch(rule -> ExpiryOptions.replaces(rule.toString(), entry));
                case null, default -> false;
            };
        }

        private static OptionSpec optionFor(String name, List<String> values, CommandSpec command) {
            OptionSpec option = command.optionsMap()
                    .getOrDefault("--" + name, command.negatedOptionsMap().get("--" + name));
            if (option == null || option.usageHelp() || option.versionHelp() || OPTION.equals("--" + name)) {
                throw new IllegalArgumentException("it sets " + Excerpts.quote(name) + ", which is no setting");
            }
            if (values.contains("")) {
                throw new IllegalArgumentException("it gives no value for " + name);
            }
            if (values.size() > 1 && !option.isMultiValue()) {
                throw new IllegalArgumentException("it sets " + name + " more than once");
            }
            return option;
        }
    }
}
