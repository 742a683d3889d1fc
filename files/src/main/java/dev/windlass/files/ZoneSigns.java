package dev.windlass.files;

import java.time.ZoneId;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.commons.lang3.StringUtils;

/** Tells whether a column's name or value speaks of a time zone other than UTC. */
final class ZoneSigns {
    private static final Pattern NAME_OF_ZONES =
            Pattern.compile(".*(timezone|utcoffset|gmtoffset)(id|name|minutes|hours)?|tz(offset|name)?");

    /** A zone may be a district too, and an offset a place in a log. */
    private static final Pattern VAGUE_NAME = Pattern.compile(".*(zone|tz|offset).*");

    private static final Set<String> REGIONS = ZoneId.getAvailableZoneIds();
    private static final String OFFSET = "[-+](0[0-9]|1[0-4])";
    private static final String ABBREVIATION =
            "[ECMP][SD]T|[CEW]ES?T|[BIJK]ST|A[ECW][SD]T|NZ[SD]T|SGT|HKT|MSK|MES?Z|SAST|BRT|GST";
    private static final Pattern PLAIN_ZONE =
            Pattern.compile("(UTC|GMT) ?[-+][0-9:]+|" + OFFSET + ":(00|30|45)|.* (Standard|Daylight|Summer) Time");
    private static final Pattern SHORT_ZONE = Pattern.compile(OFFSET + "(00|30|45)|" + ABBREVIATION);
    private static final Pattern HOURS_OR_MINUTES = Pattern.compile("[-+]?(1[0-4]|[0-9])(\\.[05])?|[-+]?[1-8]?[0-9]0");
    private static final Pattern UTC = Pattern.compile("(Etc/)?UTC|GMT|Z|(UTC|GMT)? ?[-+]?[0:]+");

    private static final Pattern ZONE_IN_NAME = Pattern.compile("(?i).*\\b(" + ABBREVIATION
            + "|[ECMP]T(?=\\W*$)|Local|Eastern|Central|Mountain|Pacific|(UTC|GMT) ?[-+] ?0?[1-9][0-9]*"
            + "|(Africa|America|Asia|Australia|Europe|US)/\\w+)\\b.*");
    private static final Pattern BETWEEN_WORDS = Pattern.compile("_|(?<=[\\p{Ll}0-9])(?=\\p{Lu})");

    private ZoneSigns() {}

    /** Tells whether the name of a column of times says their zone, as Time (EST), Date(UTC+8) and Time (New York) do. */
    static boolean areInName(String name) {
        return ZONE_IN_NAME.matcher(BETWEEN_WORDS.matcher(name).replaceAll(" ")).matches()
                || REGIONS.stream()
                        .filter(region -> region.contains("/") && !region.startsWith("Etc/"))
                        .anyMatch(region -> name.contains("("
                                + StringUtils.substringAfterLast(region, '/').replace('_', ' ')));
    }

    /** @param follows whether the column comes right after the time */
    static boolean areInColumn(Sample body, int column, String name, boolean follows) {
        boolean hinted = VAGUE_NAME.matcher(Role.plain(name)).matches();
        boolean placed = follows && !AccountNames.isOfAnAttribute(name);
        boolean zones = NAME_OF_ZONES.matcher(Role.plain(name)).matches()
                || body.mostly(column, PLAIN_ZONE.asMatchPredicate().or(ZoneSigns::isRegion))
                || ((hinted || placed) && body.mostly(column, SHORT_ZONE.asMatchPredicate()))
                || (Role.plain(name).contains("offset") && holdsFewOffsets(body, column));
        return zones && !body.values(column).stream().allMatch(UTC.asMatchPredicate());
    }

    private static boolean isRegion(String value) {
        return value.contains("/") && REGIONS.contains(value);
    }

    private static boolean holdsFewOffsets(Sample body, int column) {
        return body.mostly(column, HOURS_OR_MINUTES.asMatchPredicate())
                && (2 * body.distinct(column) <= body.values(column).size()
                        || body.mostly(column, value -> value.matches("[-+].*")));
    }
}
