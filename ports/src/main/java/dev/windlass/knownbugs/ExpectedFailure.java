package dev.windlass.knownbugs;

import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Judges the body of a test that has a {@link KnownBug}. A failure in its set-up or clean-up is never excused. */
final class ExpectedFailure implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
            Invocation<Void> body, ReflectiveInvocationContext<Method> test, ExtensionContext context)
            throws Throwable {
        expect(test.getExecutable().getAnnotation(KnownBug.class).fails(), body);
    }

    @Override
    public void interceptTestTemplateMethod(
            Invocation<Void> body, ReflectiveInvocationContext<Method> test, ExtensionContext context)
            throws Throwable {
        interceptTestMethod(body, test, context);
    }

    static void expect(String text, Invocation<?> body) throws Throwable {
        try {
            body.proceed();
        } catch (Throwable failure) {
            if (String.valueOf(failure.getMessage()).contains(text)) {
                throw new TestAbortedException("Known bug: " + text, failure);
            }
            throw failure;
        }
        throw new AssertionError(
                "The test passes. If its bug is fixed, remove the annotation @KnownBug and the README's line");
    }
}
