package dev.flotilla.known;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/**
 * Marks the test of one of the known issues. It counts as skipped when it fails as expected, and as
 * failed when it fails otherwise. It may pass, since a bug can depend on timing.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedToFail.Interceptor.class)
public @interface ExpectedToFail {
  /** Part of the message with which the bug shows. */
  String value();

  /** Turns the expected failure into a skip. */
  final class Interceptor implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
        Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
        throws Throwable {
      String expected = call.getExecutable().getAnnotation(ExpectedToFail.class).value();
      try {
        test.proceed();
      } catch (AssertionError | RuntimeException failure) {
        if (!String.valueOf(failure.getMessage()).contains(expected)) {
          throw failure;
        }
        Assumptions.abort("a known bug: " + failure.getMessage());
      }
      context.publishReportEntry("This known bug did not show. If it is fixed, remove its mark.");
    }
  }
}
