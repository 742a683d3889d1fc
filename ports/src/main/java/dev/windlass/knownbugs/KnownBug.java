package dev.windlass.knownbugs;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that asserts the right behaviour, and fails because of a bug in the README's known issues. That failure is
 * reported as skipped. Any other failure fails the test, and so does a pass.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailure.class)
public @interface KnownBug {
    /** Text in the failure's message that only this bug puts there, such as the description of the last assertion. */
    String fails();
}
