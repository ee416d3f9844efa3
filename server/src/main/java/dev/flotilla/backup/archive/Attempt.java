package dev.flotilla.backup.archive;

import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a reading of the backup gave, or else what it found to be damaged or missing. */
public record Attempt<T>(@Nullable T value, @Nullable Failure damage) {
  /** A store that does not answer says nothing about the backup, so that failure is thrown. */
  public static <T> Attempt<T> of(Supplier<T> reading) {
    try {
      return new Attempt<>(reading.get(), null);
    } catch (Failure failure) {
      if (failure.code() == Code.UNAVAILABLE) {
        throw failure;
      }
      return new Attempt<>(null, failure);
    }
  }

  public Optional<T> orElseTell(Consumer<Failure> onDamage) {
    if (damage != null) {
      onDamage.accept(damage);
    }
    return Optional.ofNullable(value);
  }
}
