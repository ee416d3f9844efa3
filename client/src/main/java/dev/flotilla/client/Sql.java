package dev.flotilla.client;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One statement. Each argument is null, a Long, an Integer, a Double, a String or a byte[]. */
public record Sql(String text, List<@Nullable Object> arguments) {
  public static Sql of(String text, @Nullable Object... arguments) {
    return new Sql(text, Arrays.asList(arguments));
  }
}
