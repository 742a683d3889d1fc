package dev.windlass.cli.remote;

import java.util.Map;
import java.util.Stack;
import picocli.CommandLine.IParameterPreprocessor;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;

/**
 * Lets any id be joined to its option, as in {@code --add=-hub}. The parser would see the option -h there, so the
 * id is hidden behind a marker until parsing is over. An option names this class as both its preprocessor and its
 * converter.
 */
public final class DashedIdOption implements IParameterPreprocessor, ITypeConverter<String> {
    /** A marker that no real argument can contain, since process arguments cannot hold a NUL. */
    private static final String MARK = "\0";

    @Override
    @SuppressWarnings("JdkObsolete") // The stack is picocli's.
    public boolean preprocess(Stack<String> rest, CommandSpec command, ArgSpec option, Map<String, Object> facts) {
        if ("=".equals(facts.get("separator"))) {
            rest.push(MARK + rest.pop());
        }
        return false;
    }

    @Override
    public String convert(String value) {
        return value.startsWith(MARK) ? value.substring(MARK.length()) : value;
    }
}
