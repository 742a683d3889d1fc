package dev.windlass.files;

import dev.windlass.text.Excerpts;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/**
 * One {@code --where} condition.
 *
 * @param isQuoted whether the value stood in quotes, so that only the same text equals it, even if it looks like a number
 */
record Condition(String column, String operator, String value, boolean isQuoted) {
    private static final Pattern FORM = Pattern.compile("(?s)\\s*(.+?)\\s*(==|!=|<>|<=|>=|=|<|>)\\s*(.*?)\\s*");
    private static final Pattern QUOTED = Pattern.compile("(?s)'[^']*'|\"[^\"]*\"");

    /**
     * Matches a value that is probably a mistyped operator, or several conditions in one. It would be compared as a text that no row
     * has, so every row or none would pass.
     */
    private static final Pattern NO_PLAIN_VALUE =
            Pattern.compile("(?is)[=<>!~].*|.*(\\s(and|or)\\s|&&|\\|\\|).*[=<>].*");

    static final class Parser implements ITypeConverter<Condition> {
        @Override
        public Condition convert(String text) {
            Matcher parts = FORM.matcher(text);
            if (!parts.matches()) {
                throw refusal(text, "is not of the form 'COLUMN OP VALUE', with =, !=, <, <=, > or >=");
            }
            String operator = parts.group(2).replace("==", "=").replace("<>", "!=");
            boolean isQuoted = QUOTED.matcher(parts.group(3)).matches();
            String value = unquoted(parts.group(3));
            if (!isQuoted && NO_PLAIN_VALUE.matcher(value).matches()) {
                throw refusal(text, "is more than one comparison. Repeat the option for each, and all must hold");
            }
            if (value.isEmpty() && !(isQuoted && operator.equals(">"))) {
                throw refusal(text, "has no value. For the rows in which a column is not empty, write COLUMN > \"\"");
            }
            return new Condition(unquoted(parts.group(1)), operator, value, isQuoted);
        }

        private static String unquoted(String text) {
            return QUOTED.matcher(text).matches() ? text.substring(1, text.length() - 1) : text;
        }

        private static TypeConversionException refusal(String text, String problem) {
            return new TypeConversionException(Excerpts.quote(text) + " " + problem);
        }
    }

    /** Tells whether the condition holds, given how a row's value compares with the condition's: negative, zero or positive. */
    boolean isMetAt(int order) {
        return switch (operator) {
            case "=" -> order == 0;
            case "!=" -> order != 0;
            case "<" -> order < 0;
            case "<=" -> order <= 0;
            case ">" -> order > 0;
            default -> order >= 0;
        };
    }

    /** Tells whether the condition is one of less and greater, and not of equal and unequal. */
    boolean isAboutOrder() {
        return !operator.equals("=") && !operator.equals("!=");
    }

    boolean isMetByWhatCannotBeCompared() {
        return operator.equals("!=");
    }

    String describe() {
        return "--where " + Excerpts.quote(column + " " + operator + " " + value);
    }
}
