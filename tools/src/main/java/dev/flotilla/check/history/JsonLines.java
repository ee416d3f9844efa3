package dev.flotilla.check.history;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.BufferedWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A file with one JSON value on each line. Any thread may add to it. */
public final class JsonLines<T> implements Closeable {
  private static final ObjectMapper JSON =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  static {
    JSON.registerSubtypes(Operation.class.getDeclaredClasses());
  }

  private final BufferedWriter out;

  /** Starts an empty file. */
  public JsonLines(Path file) throws IOException {
    this.out = Files.newBufferedWriter(file);
  }

  public static <T> List<T> read(Path file, Class<T> type) throws IOException {
    try (MappingIterator<T> values = JSON.readerFor(type).readValues(file.toFile())) {
      return values.readAll();
    }
  }

  public synchronized void add(T value) {
    try {
      out.write(JSON.writeValueAsString(value));
      out.newLine();
      out.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    out.close();
  }
}
